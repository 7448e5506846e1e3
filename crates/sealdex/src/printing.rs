//! `println!` and `eprintln!` that do not panic, so that a full disk stops no command halfway.

use std::fmt::Arguments;
use std::io::{ErrorKind, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static HAS_LOST_OUTPUT: AtomicBool = AtomicBool::new(false);

macro_rules! println {
    () => { println!("") };
    ($($argument:tt)+) => { $crate::printing::print_line(format_args!($($argument)+)) };
}

macro_rules! eprintln {
    () => { eprintln!("") };
    ($($argument:tt)+) => { $crate::printing::print_error_line(format_args!($($argument)+)) };
}

pub fn print_line(line: Arguments) {
    if write_line(anstream::stdout().lock(), line) {
        print_error_line(format_args!("error: cannot write to standard output"));
    }
}

pub fn print_error_line(line: Arguments) {
    write_line(anstream::stderr().lock(), line);
}

/// Returns whether `line` is the first that is lost. The reader of a closed pipe expects no more.
fn write_line(mut stream: impl Write, line: Arguments) -> bool {
    writeln!(stream, "{line}").is_err_and(|error| error.kind() != ErrorKind::BrokenPipe)
        && !HAS_LOST_OUTPUT.swap(true, Relaxed)
}

/// Whether some line could not be written, which must fail the command when it ends.
pub fn has_lost_output() -> bool {
    HAS_LOST_OUTPUT.load(Relaxed)
}
