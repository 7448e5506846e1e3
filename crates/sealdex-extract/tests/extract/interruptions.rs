//! Failures of a worker that its file did not cause.

use std::time::Duration;

use sealdex_extract::{ExtractOptions, Extraction};

use crate::helpers::{LEASE_PDF, assert_warns, extract_with_options};

/// The worker runs the file's second line as a shell command.
fn extract_with_command(command: &str) -> Extraction {
    let options = ExtractOptions {
        worker_program: Some(
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/scripted-worker.sh").into(),
        ),
        timeout: Duration::from_secs(2),
        ..ExtractOptions::default()
    };
    extract_with_options("a.pdf", format!("%PDF-1.4\n{command}\n").as_bytes(), &options)
}

#[test]
fn signal_of_another_process_is_an_interruption() {
    for signal in ["TERM", "KILL"] {
        let command = format!(r#"printf '{{"Text":"lea'; kill -{signal} $$"#);
        let reason = extract_with_command(&command).interruption.unwrap();
        assert!(reason.contains(signal), "{reason}");
    }
}

#[test]
fn worker_that_cannot_start_is_an_interruption() {
    let options =
        ExtractOptions { worker_program: Some("/absent".into()), ..ExtractOptions::default() };
    assert!(extract_with_options("a.pdf", LEASE_PDF, &options).interruption.is_some());
    for command in ["exit 127", "echo unsupported worker version 1 >&2; exit 1"] {
        assert!(extract_with_command(command).interruption.is_some(), "{command}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn stopped_worker_is_an_interruption() {
    assert!(extract_with_command("kill -STOP $$").interruption.unwrap().contains("stopped"));
}

#[test]
fn failure_that_the_file_causes_is_only_a_warning() {
    for (command, warning) in [
        ("exit 1", "the parser failed"),
        ("ulimit -c 0; kill -SEGV $$", "the parser failed"),
        ("printf '{'", "incomplete output"),
    ] {
        let extraction = extract_with_command(command);
        assert_warns(&extraction, warning);
        assert_eq!(extraction.interruption, None, "{command}");
    }
}

#[test]
fn killed_recognition_is_an_interruption() {
    let options = ExtractOptions {
        worker_program: Some(
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/killed-ocr-worker.sh").into(),
        ),
        ..ExtractOptions::default()
    };
    let reason = extract_with_options("a.pdf", LEASE_PDF, &options).interruption.unwrap();
    assert!(reason.contains("SIGTERM"), "{reason}");
}

#[test]
fn pause_of_this_process_does_not_count_toward_the_timeout() {
    let pause = "sleep 0.1; kill -STOP $PPID; sleep 3; kill -CONT $PPID";
    let extraction = extract_with_command(&format!(r#"{pause}; echo '{{"Text":"lease"}}'"#));
    assert_eq!((extraction.text.as_str(), extraction.warning), ("lease", None));
}

#[cfg(target_os = "linux")]
#[test]
fn waiting_for_a_cpu_between_events_does_not_count_toward_the_timeout() {
    let worker = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/starved-worker.sh");
    let extraction = extract_with_command(&format!("exec '{worker}' events"));
    assert_eq!((extraction.text.trim(), extraction.warning), ("finished", None));
}
