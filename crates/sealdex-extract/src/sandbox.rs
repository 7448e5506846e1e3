//! Confines a worker process, so that a file that exploits a parser cannot reach the master key.
//!
//! seccomp leaves a parser only computation and the descriptors that it already has: it cannot
//! open a file (including `/proc`), trace or signal a process, or create a socket. tesseract has to
//! load libraries and models, so it may also open files, and Landlock decides which.

use std::path::PathBuf;

use landlock::{
    ABI, Access, AccessFs, Ruleset, RulesetAttr, RulesetCreatedAttr, RulesetError, RulesetStatus,
    path_beneath_rules,
};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use super::error::{ExtractError, Result};

const COMPUTATION_CALLS: &[libc::c_long] = &[
    libc::SYS_read,
    libc::SYS_readv,
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_lseek,
    libc::SYS_close,
    libc::SYS_brk,
    libc::SYS_mmap,
    libc::SYS_mremap,
    libc::SYS_munmap,
    libc::SYS_mprotect,
    libc::SYS_madvise,
    libc::SYS_futex,
    libc::SYS_set_robust_list,
    libc::SYS_rseq,
    libc::SYS_sched_yield,
    libc::SYS_sched_getaffinity,
    libc::SYS_rt_sigaction,
    libc::SYS_rt_sigprocmask,
    libc::SYS_rt_sigreturn,
    libc::SYS_sigaltstack,
    libc::SYS_restart_syscall,
    libc::SYS_clock_gettime,
    libc::SYS_clock_nanosleep,
    libc::SYS_getrandom,
    libc::SYS_getpid,
    libc::SYS_gettid,
    libc::SYS_exit,
    libc::SYS_exit_group,
];

const PROGRAM_LOADING_CALLS: &[libc::c_long] = &[
    libc::SYS_execve,
    libc::SYS_openat,
    libc::SYS_pread64,
    libc::SYS_fstat,
    libc::SYS_newfstatat,
    libc::SYS_statx,
    libc::SYS_getdents64,
    libc::SYS_faccessat,
    libc::SYS_readlinkat,
    libc::SYS_getcwd,
    libc::SYS_set_tid_address,
    libc::SYS_uname,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_arch_prctl,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_access,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_open,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_stat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_readlink,
];

/// Confines every thread of this process to computation on its open descriptors.
pub(super) fn confine_parser() -> Result {
    allow_only_calls(COMPUTATION_CALLS)
}

/// Confines this thread, and the program that it executes next, to reading `readable_paths`.
pub(super) fn confine_program(readable_paths: &[PathBuf]) -> Result {
    let describe_failure =
        |reason| ExtractError::SandboxUnavailable { mechanism: "Landlock", reason };
    match allow_only_paths(readable_paths) {
        Ok(RulesetStatus::NotEnforced) => {
            Err(describe_failure("the kernel does not enable it".to_owned()))
        }
        Ok(_) => allow_only_calls(&[COMPUTATION_CALLS, PROGRAM_LOADING_CALLS].concat()),
        Err(error) => Err(describe_failure(error.to_string())),
    }
}

fn allow_only_paths(paths: &[PathBuf]) -> std::result::Result<RulesetStatus, RulesetError> {
    let ruleset = Ruleset::default().handle_access(AccessFs::from_all(ABI::V3))?.create()?;
    let rules = path_beneath_rules(paths, AccessFs::from_read(ABI::V3));
    Ok(ruleset.add_rules(rules)?.restrict_self()?.ruleset)
}

fn allow_only_calls(calls: &[libc::c_long]) -> Result {
    let install_filter = || -> std::result::Result<(), seccompiler::Error> {
        // A thread ends with the process, but a forked child would outlive the timeout.
        let flag = libc::CLONE_THREAD as u64;
        let is_thread =
            SeccompCondition::new(0, SeccompCmpArgLen::Qword, SeccompCmpOp::MaskedEq(flag), flag)?;
        let clone_rule = (libc::SYS_clone, vec![SeccompRule::new(vec![is_thread])?]);
        let rules = calls.iter().map(|&call| (call, Vec::new())).chain([clone_rule]).collect();
        // ENOSYS makes the C library fall back from `clone3`, whose flags a filter cannot read.
        let refusal = SeccompAction::Errno(libc::ENOSYS as u32);
        let architecture = std::env::consts::ARCH.try_into()?;
        let filter = SeccompFilter::new(rules, refusal, SeccompAction::Allow, architecture)?;
        seccompiler::apply_filter_all_threads(&BpfProgram::try_from(filter)?)
    };
    install_filter().map_err(|error| ExtractError::SandboxUnavailable {
        mechanism: "seccomp",
        reason: error.to_string(),
    })
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::net::UnixDatagram;
    use std::process::Command;

    use super::*;

    const DIRECTORY_VARIABLE: &str = "SEALDEX_SANDBOX_TEST_DIRECTORY";

    /// Confinement is permanent, so the test named `test_name` runs again in a child process.
    fn assert_confines(test_name: &str, confine: fn(PathBuf) -> Result, can_read_model: bool) {
        let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from) else {
            let directory = tempfile::tempdir().unwrap();
            for name in ["master.key", "model"] {
                fs::write(directory.path().join(name), "content").unwrap();
            }
            let mut command = Command::new(std::env::current_exe().unwrap());
            let output =
                command.arg(test_name).env(DIRECTORY_VARIABLE, directory.path()).output().unwrap();
            let report = String::from_utf8_lossy(&output.stdout);
            return assert!(report.contains("1 passed"), "{report}");
        };
        let parent = rustix::process::getppid().unwrap();
        let open_parent_file = |name| File::open(format!("/proc/{}/{name}", parent.as_raw_pid()));
        let list_abilities = || {
            [
                File::open(directory.join("master.key")).is_ok(),
                File::create(directory.join("output")).is_ok(),
                open_parent_file("environ").is_ok(),
                rustix::process::test_kill_process(parent).is_ok(),
                UnixDatagram::unbound().is_ok(),
                Command::new("true").status().is_ok(),
            ]
        };
        assert_eq!(list_abilities(), [true; 6]);
        confine(directory.join("model")).unwrap();
        assert_eq!(list_abilities(), [false; 6]);
        assert!(open_parent_file("mem").is_err());
        assert_eq!(fs::read(directory.join("model")).is_ok(), can_read_model);
    }

    #[test]
    fn parser_cannot_reach_the_key_or_the_parent() {
        assert_confines("parser_cannot_reach_the_key_or_the_parent", |_| confine_parser(), false);
    }

    #[test]
    fn ocr_program_reads_only_its_model() {
        assert_confines(
            "ocr_program_reads_only_its_model",
            |model| confine_program(&[model]),
            true,
        );
    }

    #[test]
    fn no_allowed_call_reads_another_process() {
        let allowed = [COMPUTATION_CALLS, PROGRAM_LOADING_CALLS].concat();
        for call in [
            libc::SYS_ptrace,
            libc::SYS_process_vm_readv,
            libc::SYS_pidfd_getfd,
            libc::SYS_io_uring_setup,
        ] {
            assert!(!allowed.contains(&call), "system call {call}");
        }
    }
}
