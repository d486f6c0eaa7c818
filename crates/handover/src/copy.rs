//! Copying into buffers that are too large for the caches.

/// A buffer of this size would have left the cache before anybody reads it.
const BEYOND_CACHE_BYTES: usize = 8 << 20;

/// Copies `len` bytes, which are one part of a buffer of `whole_bytes`.
///
/// An ordinary store first fetches the line that it is about to overwrite. `memcpy` avoids that only within one huge
/// call, and ours come in parts, so for a large buffer this writes past the cache itself.
///
/// # Safety
/// As for [`std::ptr::copy_nonoverlapping`].
pub unsafe fn copy_part(from: *const u8, to: *mut u8, len: usize, whole_bytes: usize) {
    // SAFETY: our caller's promise is the same.
    unsafe {
        let done = if whole_bytes >= BEYOND_CACHE_BYTES { stream(from, to, len) } else { 0 };
        to.add(done).copy_from_nonoverlapping(from.add(done), len - done);
    }
}

/// Copies all but the last partial cache line, and returns how many bytes that was.
#[cfg(target_arch = "x86_64")]
unsafe fn stream(from: *const u8, to: *mut u8, len: usize) -> usize {
    use std::arch::x86_64::{_mm_loadu_si128, _mm_sfence, _mm_stream_si128};
    const LINE_BYTES: usize = 64;

    let start = to.align_offset(LINE_BYTES).min(len);
    let end = len - (len - start) % LINE_BYTES;
    // SAFETY: every access is below `len`, and the stores are aligned. Every x86-64 processor has these
    // instructions. The fence orders the stores before whatever tells a reader of them.
    unsafe {
        to.copy_from_nonoverlapping(from, start);
        for line in (start..end).step_by(LINE_BYTES) {
            for at in [line, line + 16, line + 32, line + 48] {
                _mm_stream_si128(to.add(at).cast(), _mm_loadu_si128(from.add(at).cast()));
            }
        }
        _mm_sfence();
    }
    end
}

/// Most other processors notice long runs of stores by themselves.
#[cfg(not(target_arch = "x86_64"))]
unsafe fn stream(_from: *const u8, _to: *mut u8, _len: usize) -> usize {
    0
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
        }
    }
}
