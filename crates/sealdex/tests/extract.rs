//! `sealdex extract`, which runs parsers and tesseract in confined processes, as a gateway does.

use std::process::Command;

/// Returns standard output and standard error. `search_path` is where tesseract is sought.
fn extract_fixture(name: &str, search_path: &str) -> (String, String) {
    let path = format!("{}/../sealdex-text/tests/fixtures/{name}", env!("CARGO_MANIFEST_DIR"));
    let mut command = Command::new(env!("CARGO_BIN_EXE_sealdex"));
    let output = command.args(["extract", &path]).env("PATH", search_path).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    (String::from_utf8(output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn scans_are_recognized_in_page_order() {
    for name in ["scan.pdf", "scan.tiff"] {
        let (text, warnings) = extract_fixture(name, &std::env::var("PATH").unwrap());
        assert_eq!(warnings, "");
        let words: Vec<_> = text.split_whitespace().collect();
        assert_eq!(words.join(" "), "Notice of default Cure within thirty days");
    }
}

#[test]
fn scans_are_reported_without_tesseract() {
    for name in ["scan.pdf", "scan.tiff"] {
        let (_, warnings) = extract_fixture(name, "/nonexistent");
        assert!(warnings.contains("tesseract is not installed"), "{warnings}");
    }
}
