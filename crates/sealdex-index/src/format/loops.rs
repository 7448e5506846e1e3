//! Building blocks of the inner loops of both sides. `journal/kernel-loops.md` has their gains.

/// Evaluates `$body` with `$name` bound to `$value`, and compiles a copy of it for each of the
/// listed constants, in which the compiler unrolls loops and inlines copies.
#[macro_export]
macro_rules! specialize_value {
    ($value:expr, [$($constant:literal),+], |$name:ident| $body:expr) => {
        match $value {
            $($constant => {
                let $name: usize = $constant;
                $body
            })+
            $name => $body,
        }
    };
}

/// Applies [`specialize_value`] to the size of a cell's text, for IDs up to the length of a UUID.
#[macro_export]
macro_rules! specialize_text_bytes {
    ($value:expr, |$name:ident| $body:expr) => {
        $crate::specialize_value!($value, [12, 20, 28, 36], |$name| $body)
    };
}

/// Moves the `values` that satisfy `is_kept` to the start, in order, and returns their number. It
/// does not branch on `is_kept`, which is often unpredictable.
#[inline(always)]
pub fn compact_values<T: Copy>(values: &mut [T], mut is_kept: impl FnMut(T) -> bool) -> usize {
    let mut kept_count = 0;
    for index in 0..values.len() {
        let value = values[index];
        values[kept_count] = value;
        kept_count += usize::from(is_kept(value));
    }
    kept_count
}
