//! Records for which directories a file proves that they are mounted.
//!
//! A scanner can write into an empty mount point, also under an old name, and a command for a part
//! of that directory can store the file. So a file counts only for the directories that a command
//! has listed completely, with that file, and without finding them lost.

use sealdex_api::FileState;

/// Set if the file has been written or created again since that listing.
const REWRITTEN_FLAG: u8 = 0x80;
/// That of a file that was stored in a lost directory.
const MAX_DEPTH: u8 = REWRITTEN_FLAG - 1;

/// Returns the depth that a listing of a directory with `path_length` names records.
pub(super) fn encode_depth(path_length: usize) -> u8 {
    path_length.min(usize::from(MAX_DEPTH - 1)) as u8
}

pub(super) fn get_depth(state: &FileState) -> usize {
    usize::from(state.listing_depth & MAX_DEPTH)
}

pub(super) fn is_rewritten(state: &FileState) -> bool {
    state.listing_depth & REWRITTEN_FLAG != 0
}

/// Returns the value to record for a file that is `current` now and was `recorded`.
pub(super) fn update_depth(
    recorded: Option<&FileState>,
    current: &FileState,
    is_confirmed: bool,
) -> u8 {
    let get_times = |state: &FileState| (state.birth_time, state.modification_time);
    match recorded {
        _ if is_confirmed && recorded.is_none_or(|old| get_depth(current) <= get_depth(old)) => {
            current.listing_depth
        }
        // An earlier release recorded no times.
        Some(old) if get_times(old) != get_times(current) && get_times(old) != (0, 0) => {
            old.listing_depth | REWRITTEN_FLAG
        }
        Some(old) => old.listing_depth,
        None => MAX_DEPTH,
    }
}
