//! TEMP
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static V: std::sync::OnceLock<f32> = std::sync::OnceLock::new();
        *V.get_or_init(|| {
            std::env::var(concat!("K_", $name)).ok().map_or($default as f32, |v| v.parse().unwrap())
        })
    }};
}
