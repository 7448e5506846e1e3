//! A coverage-guided run, which ends the process. `scripts/fuzz.sh` sets its variables.

use std::cell::RefCell;
use std::ffi::{CString, c_char, c_int};

type InputCheck = Box<dyn FnMut(&[u8])>;
type Callback = unsafe extern "C" fn(*const u8, usize) -> c_int;

thread_local!(static INPUT_CHECK: RefCell<InputCheck> = RefCell::new(Box::new(|_| ())));

libfuzzer_sys::fuzz_target!(|input: &[u8]| INPUT_CHECK.with_borrow_mut(|check| check(input)));

unsafe extern "C" {
    fn LLVMFuzzerRunDriver(
        count: &mut c_int,
        values: &mut *const *mut c_char,
        callback: Callback,
    ) -> c_int;
    fn LLVMFuzzerTestOneInput(data: *const u8, length: usize) -> c_int;
}

pub fn run_engine(seeds: &[&[u8]], check_input: InputCheck) {
    let [corpus, seconds] =
        ["FUZZ_CORPUS", "FUZZ_SECONDS"].map(|name| std::env::var(name).expect(name));
    for (index, seed) in seeds.iter().enumerate() {
        std::fs::write(format!("{corpus}/seed-{index}"), seed)
            .expect("FUZZ_CORPUS is a writable directory");
    }
    INPUT_CHECK.set(check_input);
    let arguments = [
        "fuzz".to_owned(),
        format!("-max_total_time={seconds}"),
        format!("-artifact_prefix={corpus}-"),
        corpus,
    ];
    let arguments =
        arguments.map(|text| CString::new(text).expect("a variable has no NUL").into_raw());
    // SAFETY: the arguments are C strings that are never freed.
    unsafe {
        LLVMFuzzerRunDriver(
            &mut (arguments.len() as c_int),
            &mut arguments.as_ptr(),
            LLVMFuzzerTestOneInput,
        )
    };
}
