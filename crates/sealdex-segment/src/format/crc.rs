//! The CRC-32C of blocks.

/// The size of a block without its checksum.
pub const PAYLOAD_BYTES: usize = 60;

/// Selects the CRC implementation once. At the length of a block, the library's dispatch costs more
/// than the CRC (`journal/decisions/index/search-kernels.md`).
#[derive(Clone, Copy)]
pub(super) struct Crc {
    #[cfg(target_arch = "x86_64")]
    has_sse: bool,
}

impl Crc {
    #[inline]
    pub fn detect() -> Self {
        Self {
            #[cfg(target_arch = "x86_64")]
            has_sse: is_x86_feature_detected!("sse4.2"),
        }
    }

    #[inline(always)]
    pub fn compute_crc(self, payload: &[u8; PAYLOAD_BYTES]) -> u32 {
        #[cfg(target_arch = "x86_64")]
        if self.has_sse {
            // SAFETY: the processor has SSE 4.2.
            return unsafe { compute_crc_sse(payload) };
        }
        compute_crc_portable(payload)
    }
}

#[cfg_attr(target_arch = "x86_64", cold)]
#[inline(never)]
fn compute_crc_portable(payload: &[u8; PAYLOAD_BYTES]) -> u32 {
    crc_fast::crc32_iscsi(payload)
}

/// Uses assembly because a function with the equivalent intrinsics could not be inlined.
///
/// # Safety
/// The processor must have SSE 4.2.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
unsafe fn compute_crc_sse(payload: &[u8; PAYLOAD_BYTES]) -> u32 {
    let mut crc = u64::from(u32::MAX);
    macro_rules! add_words {
        ($instruction:literal, $($offset:literal),+) => {$(
            // SAFETY: the instruction exists, and it reads only within the 60 bytes of `payload`.
            unsafe {
                std::arch::asm!(
                    $instruction,
                    inout(reg) crc,
                    in(reg) payload.as_ptr(),
                    const $offset,
                    options(readonly, nostack),
                );
            }
        )+};
    }
    add_words!("crc32 {}, qword ptr [{} + {}]", 0, 8, 16, 24, 32, 40, 48);
    add_words!("crc32 {:e}, dword ptr [{} + {}]", 56);
    !(crc as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn crc_equals_that_of_the_portable_library() {
        for payload in [37, 41, 43].map(|step| std::array::from_fn(|index| (index * step) as u8)) {
            assert_eq!(Crc::detect().compute_crc(&payload), compute_crc_portable(&payload));
        }
    }
}
