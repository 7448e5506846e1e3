//! The job that verifies the stored files. Each part has a range of their IDs.

use std::collections::BTreeSet;

use sealdex_client::{Client, JobTask, JobWorker, VerifyReport};

use crate::error::ApiError;
use crate::limits::choose_part_bytes;

/// The job's state has the problems of every part.
const MAX_PROBLEMS_PER_PART: usize = 32;
const MAX_PROBLEMS: usize = 1000;

pub(super) async fn run_task(client: &Client, worker: &JobWorker) -> Result<(), ApiError> {
    match worker.task {
        JobTask::Plan => {
            let byte_count = client.count_content_bytes();
            let part_count = (byte_count / choose_part_bytes(byte_count)).max(1);
            worker.commit_plan(part_count as usize, &(), None).await?
        }
        JobTask::Part(index) => {
            let part_count = worker.job.count_parts().expect("a part follows the plan");
            let mut report = client.verify_part(index, part_count).await?;
            truncate_problems(&mut report.problems, MAX_PROBLEMS_PER_PART);
            worker.commit_part(0, &report).await?
        }
        JobTask::Completion => {
            let (mut total, mut problems) = (VerifyReport::default(), BTreeSet::new());
            for report in worker.job.decode_part_outputs::<VerifyReport>()? {
                total.file_count += report.file_count;
                total.byte_count += report.byte_count;
                total.object_count += report.object_count;
                // Each part reports a server that is down.
                problems.extend(report.problems);
            }
            total.problems.extend(problems);
            truncate_problems(&mut total.problems, MAX_PROBLEMS);
            client.finish_verification(&mut total).await?;
            let result = serde_json::to_string(&total).map_err(ApiError::internal)?;
            worker.finish_job(0, result).await?
        }
    }
    Ok(())
}

fn truncate_problems(problems: &mut Vec<String>, max_count: usize) {
    let omitted_count = problems.drain(max_count.min(problems.len())..).count();
    problems.extend(
        (omitted_count > 0).then(|| format!("{omitted_count} further problems are omitted")),
    );
}
