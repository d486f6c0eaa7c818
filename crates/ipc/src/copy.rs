//! Copying into buffers that are too large for the caches.

use std::ops::Range;

/// A buffer of this size would have left the cache before anybody reads it.
const BEYOND_CACHE_BYTES: usize = 8 << 20;

/// Copies `len` bytes, which are one part of a buffer of `whole_bytes`.
///
/// An ordinary store first fetches the cache line that it overwrites. `memcpy` avoids that only within one huge call, and
/// our copies come in parts, so for a large buffer this uses non-temporal stores.
///
/// # Safety
/// As for [`std::ptr::copy_nonoverlapping`].
pub unsafe fn copy_part(from: *const u8, to: *mut u8, len: usize, whole_bytes: usize) {
    // SAFETY: our caller's promise is the same.
    unsafe { copy_part_twice(from, to, None, len, whole_bytes) }
}

/// Like [`copy_part`], and also leaves a second copy in the cache, at `kept`. Both copies are of one reading, so they are
/// alike even if `from` is being written to.
///
/// # Safety
/// As for [`copy_part`], with either destination.
pub unsafe fn copy_part_twice(
    from: *const u8,
    to: *mut u8,
    kept: Option<*mut u8>,
    len: usize,
    whole_bytes: usize,
) {
    // SAFETY: our caller's promise is the same, and every access is below `len`.
    unsafe {
        let streamed =
            if whole_bytes >= BEYOND_CACHE_BYTES { stream(from, to, kept, len) } else { 0..0 };
        for rest in [0..streamed.start, streamed.end..len] {
            let to = to.add(rest.start);
            to.copy_from_nonoverlapping(from.add(rest.start), rest.len());
            kept.inspect(|kept| kept.add(rest.start).copy_from_nonoverlapping(to, rest.len()));
        }
    }
}

/// Copies the whole cache lines, and returns which bytes those are.
#[cfg(target_arch = "x86_64")]
unsafe fn stream(from: *const u8, to: *mut u8, kept: Option<*mut u8>, len: usize) -> Range<usize> {
    let start = to.align_offset(x86::LINE_BYTES).min(len);
    let lines = (len - start) / x86::LINE_BYTES;
    let copy = if is_x86_feature_detected!("avx512f") { x86::avx512 } else { x86::sse2 };
    // SAFETY: every access is below `len`, the lines are aligned, and the processor has the instructions.
    unsafe { copy(from.add(start), to.add(start), kept.map(|kept| kept.add(start)), lines) };
    start..start + lines * x86::LINE_BYTES
}

/// Each function copies a number of whole cache lines, to a line-aligned address.
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    pub const LINE_BYTES: usize = 64;
    /// The processor's own prefetcher stops at the end of each small page.
    const PREFETCH_BYTES: usize = 4096;

    #[inline]
    #[target_feature(enable = "sse2")]
    fn each_line(from: *const u8, lines: usize, copy: impl Fn(usize)) {
        for at in (0..lines).map(|line| line * LINE_BYTES) {
            _mm_prefetch::<_MM_HINT_T1>(from.wrapping_add(at + PREFETCH_BYTES).cast());
            copy(at);
        }
        // Order the non-temporal stores before any later store that publishes them.
        _mm_sfence();
    }

    #[target_feature(enable = "avx512f")]
    pub unsafe fn avx512(from: *const u8, to: *mut u8, kept: Option<*mut u8>, lines: usize) {
        // SAFETY: our caller vouches for the lines.
        each_line(from, lines, |at| unsafe {
            let bytes = _mm512_loadu_si512(from.add(at).cast());
            _mm512_stream_si512(to.add(at).cast(), bytes);
            if let Some(kept) = kept {
                _mm512_storeu_si512(kept.add(at).cast(), bytes);
            }
        });
    }

    #[target_feature(enable = "sse2")]
    pub unsafe fn sse2(from: *const u8, to: *mut u8, kept: Option<*mut u8>, lines: usize) {
        // SAFETY: our caller vouches for the lines.
        each_line(from, lines, |line| unsafe {
            for at in [line, line + 16, line + 32, line + 48] {
                let bytes = _mm_loadu_si128(from.add(at).cast());
                _mm_stream_si128(to.add(at).cast(), bytes);
                if let Some(kept) = kept {
                    _mm_storeu_si128(kept.add(at).cast(), bytes);
                }
            }
        });
    }
}

/// Most other processors notice long runs of stores by themselves.
#[cfg(not(target_arch = "x86_64"))]
unsafe fn stream(
    _from: *const u8,
    _to: *mut u8,
    _kept: Option<*mut u8>,
    _len: usize,
) -> Range<usize> {
    0..0
}

#[cfg(test)]
mod tests {
    #[test]
    fn exactly_the_part_is_copied_at_any_alignment() {
        let from: Vec<u8> = (1..=255).collect();
        for (start, len) in (0..70).flat_map(|start| (0..200).map(move |len| (start, len))) {
            let (mut to, mut expected) = ([0; 300], [0; 300]);
            expected[start..][..len].copy_from_slice(&from[3..][..len]);
            // SAFETY: both ranges have just been sliced.
            unsafe {
                super::copy_part(from[3..].as_ptr(), to[start..].as_mut_ptr(), len, usize::MAX)
            };
            assert_eq!(to, expected);
            let (mut to, mut kept) = ([0; 300], [0; 300]);
            let [into, keep] = [&mut to, &mut kept].map(|it| it[start..].as_mut_ptr());
            // SAFETY: as above.
            unsafe {
                super::copy_part_twice(from[3..].as_ptr(), into, Some(keep), len, usize::MAX)
            };
            assert_eq!([to, kept], [expected; 2]);
        }
    }

    #[test]
    #[cfg(target_arch = "x86_64")]
    fn older_processors_copy_the_same() {
        let (from, mut to) = (Vec::from_iter(1..=255u8), [0u8; 256]);
        let (start, mut kept) = (to.as_ptr().align_offset(64), [0u8; 128]);
        // SAFETY: two lines fit from there on.
        unsafe {
            super::x86::sse2(
                from[3..].as_ptr(),
                to[start..].as_mut_ptr(),
                Some(kept.as_mut_ptr()),
                2,
            )
        };
        assert_eq!(kept, from[3..131]);
        assert_eq!(to[start..][..129], [&from[3..131], &[0]].concat());
    }
}
