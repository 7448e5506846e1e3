//! Chooses the next upload, so that files which wait for OCR do not occupy every job.

use std::collections::VecDeque;

/// A photograph is larger. The client cannot tell which files need OCR without parsing them.
const MAX_SMALL_FILE_BYTES: u64 = 256 << 10;
/// While a small file waits, large files get one in this many jobs.
const JOBS_PER_LARGE_UPLOAD: usize = 4;

/// Files of equal length, and so all copies of a file, start in their given order.
pub(super) struct UploadQueue {
    small_indexes: VecDeque<usize>,
    large_indexes: VecDeque<usize>,
    job_count: usize,
    running_count: usize,
    running_large_count: usize,
}

impl UploadQueue {
    /// `files` are the index and the length of each file.
    pub fn new(files: impl Iterator<Item = (usize, u64)>, job_count: usize) -> Self {
        let (mut small_indexes, mut large_indexes) = (VecDeque::new(), VecDeque::new());
        for (index, length) in files {
            match length > MAX_SMALL_FILE_BYTES {
                true => large_indexes.push_back(index),
                false => small_indexes.push_back(index),
            }
        }
        Self { small_indexes, large_indexes, job_count, running_count: 0, running_large_count: 0 }
    }

    /// Returns the index of the next file, unless none waits or no job is free.
    pub fn start_upload(&mut self) -> Option<usize> {
        if self.running_count == self.job_count {
            return None;
        }
        let is_large = !self.large_indexes.is_empty()
            && (self.small_indexes.is_empty()
                || self.running_large_count < self.job_count / JOBS_PER_LARGE_UPLOAD);
        let indexes = if is_large { &mut self.large_indexes } else { &mut self.small_indexes };
        let index = indexes.pop_front()?;
        self.running_count += 1;
        self.running_large_count += usize::from(is_large);
        Some(index)
    }

    /// Frees the job of a file of `length` bytes.
    pub fn finish_upload(&mut self, length: u64) {
        self.running_count -= 1;
        self.running_large_count -= usize::from(length > MAX_SMALL_FILE_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE_BYTES: u64 = MAX_SMALL_FILE_BYTES + 1;

    fn start_uploads(queue: &mut UploadQueue) -> Vec<usize> {
        std::iter::from_fn(|| queue.start_upload()).collect()
    }

    #[test]
    fn large_files_get_all_jobs_only_when_no_small_file_waits() {
        let files = (0..16).map(|index| (index, if index < 9 { LARGE_BYTES } else { 1 }));
        let queue = &mut UploadQueue::new(files, 8);
        assert_eq!(start_uploads(queue), [0, 1, 9, 10, 11, 12, 13, 14]);
        queue.finish_upload(LARGE_BYTES);
        assert_eq!(start_uploads(queue), [2]);
        queue.finish_upload(1);
        assert_eq!(start_uploads(queue), [15]);
        (0..6).for_each(|_| queue.finish_upload(1));
        assert_eq!(start_uploads(queue), [3, 4, 5, 6, 7, 8]);
    }

    #[test]
    fn single_job_uploads_every_file() {
        let queue = &mut UploadQueue::new([(0, LARGE_BYTES), (1, 1)].into_iter(), 1);
        assert_eq!(start_uploads(queue), [1]);
        queue.finish_upload(1);
        assert_eq!(start_uploads(queue), [0]);
        queue.finish_upload(LARGE_BYTES);
        assert_eq!(queue.start_upload(), None);
    }
}
