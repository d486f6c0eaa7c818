//! How the text of a setting is read, alike by ranks and by the `driftsum` command.

use std::time::Duration;

/// Longer waits are cut to this, so that adding one to the clock cannot overflow.
pub const FOREVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// A variable's value: see [`meant`].
pub fn given(name: &str) -> Option<String> {
    meant(name, &std::env::var(name).ok()?)
}

/// A value without the blanks around it, such as a file with CRLF leaves. An empty one counts as unset, and so does one that
/// Kubernetes has made.
pub fn meant(name: &str, value: &str) -> Option<String> {
    let value = value.trim();
    (!value.is_empty() && !is_service_link(name, value)).then(|| value.to_owned())
}

/// Kubernetes describes each Service to every pod. One named `driftsum-metrics` gives `DRIFTSUM_METRICS_PORT=tcp://10.0.0.1:80`,
/// `DRIFTSUM_METRICS_PORT_80_TCP_ADDR`, `DRIFTSUM_METRICS_SERVICE_HOST` and more.
pub fn is_service_link(name: &str, value: &str) -> bool {
    let is_url = ["tcp://", "udp://", "sctp://"].iter().any(|it| value.starts_with(it));
    name.ends_with("_PORT") && is_url
        || ["_PORT_", "_SERVICE_HOST", "_SERVICE_PORT"].iter().any(|it| name.contains(it))
}

/// Reads `250ms`, `1h 30m` or a bare number of seconds. It must be above 0.
pub fn duration(text: &str) -> Option<Duration> {
    // People write `10M` for ten minutes, but `humantime` would read ten months.
    if text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M") {
        return None;
    }
    let duration = match text.parse::<f64>() {
        Ok(seconds) if seconds >= FOREVER.as_secs_f64() => FOREVER,
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok()?,
        Err(_) => humantime::parse_duration(text).ok()?,
    };
    (!duration.is_zero()).then_some(duration.min(FOREVER))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_capital_m_is_no_unit() {
        assert_eq!(["10M", "1h 10M", "10M3s", "0", "-1"].map(duration), [None; 5]);
        assert_eq!(["30", "30s", "30 sec"].map(duration), [Some(Duration::from_secs(30)); 3]);
    }
}
