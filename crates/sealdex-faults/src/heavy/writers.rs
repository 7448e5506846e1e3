//! Imports, restores and uploads, each followed by deletes that a late attempt would undo, and
//! label changes.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use reqwest::Method;
use reqwest::multipart::{Form, Part};
use serde_json::json;
use tokio::task::block_in_place;

use super::context::{Context, send_transfer};
use super::corpus::{LARGE_FILE_COUNT, TRANSIENT_LABEL, format_id, list_keywords};
use crate::cluster::Cluster;

const BULK_INTERVAL: Duration = Duration::from_secs(5);
const UPLOAD_INTERVAL: Duration = Duration::from_millis(200);
const RELABEL_INTERVAL: Duration = Duration::from_millis(100);

impl Context {
    pub(super) async fn run_importer(&self, generator: &mut SmallRng) -> Result<()> {
        let document_count = self.corpus.imported.len();
        while self.wait_for_next_step(BULK_INTERVAL).await {
            let length = generator.random_range(1..=document_count / 4);
            let start = generator.random_range(0..=document_count - length);
            self.import_documents(start..start + length, generator).await?;
        }
        Ok(())
    }

    pub(super) async fn import_documents(
        &self,
        numbers: Range<usize>,
        generator: &mut SmallRng,
    ) -> Result<()> {
        let version = self.registers.lock().begin_write(numbers.clone(), false);
        let lines = block_in_place(|| self.corpus.encode_lines(numbers.clone(), version));
        self.send_write("LargeImport", version, generator, |gateway| {
            gateway.build_request(Method::POST, "/v1/import?replace=true").body(lines.clone())
        })
        .await?;
        self.delete_documents(numbers, generator).await
    }

    /// Restores backups of another cluster, which has only this writer's documents.
    pub(super) async fn run_restorer(&self, generator: &mut SmallRng) -> Result<()> {
        let numbers = &self.corpus.restored;
        loop {
            let key = self.master_keys.acquire_lease();
            let source = Cluster::start(self.master_keys.build_reference_options(*key)).await?;
            let version = self.registers.lock().begin_write(numbers.clone(), false);
            let lines = block_in_place(|| self.corpus.encode_lines(numbers.clone(), version));
            let import = source.gateways[0].build_request(Method::POST, "/v1/import?replace=true");
            send_transfer("the reference import", import.body(lines)).await??;
            let backup = source.gateways[0].build_request(Method::GET, "/v1/backup");
            let backup = send_transfer("the reference backup", backup).await??;
            self.send_write("Restore", version, generator, |gateway| {
                gateway.build_request(Method::POST, "/v1/restore").body(backup.clone())
            })
            .await?;
            self.delete_documents(numbers.clone(), generator).await?;
            drop((key, source));
            if !self.wait_for_next_step(3 * BULK_INTERVAL).await {
                return Ok(());
            }
        }
    }

    /// Writes the files whose number is `index` modulo `uploader_count`.
    pub(super) async fn run_uploader(
        &self,
        (index, uploader_count): (usize, usize),
        generator: &mut SmallRng,
    ) -> Result<()> {
        while self.wait_for_next_step(UPLOAD_INTERVAL).await {
            let mut numbers = std::iter::repeat_with(|| self.choose_file(generator));
            let number = numbers.find(|number| number % uploader_count == index);
            let number = number.expect("the iterator is endless");
            self.upload_file(number, generator).await?;
            if generator.random_bool(0.2) {
                self.delete_documents(number..number + 1, generator).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn run_relabeler(&self, generator: &mut SmallRng) -> Result<()> {
        while self.wait_for_next_step(RELABEL_INTERVAL).await {
            self.change_label(generator).await?;
        }
        Ok(())
    }

    /// Adds or removes [`TRANSIENT_LABEL`], on one file or by a query. That copies the address of a
    /// content which its writer may be replacing. Neither outcome changes a version.
    pub(super) async fn change_label(&self, generator: &mut SmallRng) -> Result<()> {
        let gateway = self.gateways.choose(generator).expect("a cluster has a gateway");
        let field = if generator.random() { "add_keywords" } else { "remove_keywords" };
        let mut body = json!({field: [TRANSIENT_LABEL]});
        let (kind, request) = if generator.random_bool(0.05) {
            body["query"] = format!("m101:{}", generator.random_range(0..101)).into();
            ("RelabelByQuery", gateway.build_request(Method::POST, "/v1/update-by-query"))
        } else {
            let path = format!("/v1/documents/{}", format_id(self.choose_file(generator)));
            ("Relabel", gateway.build_request(Method::PATCH, &path))
        };
        match send_transfer(kind, request.json(&body)).await? {
            // The file is deleted, or the gateway was paused and cannot tell what followed the request.
            Err(error) if matches!(error.status, Some(404 | 409)) => Ok(()),
            result => self.record_result(kind, result).map(drop),
        }
    }

    /// Chooses a large file one time in five.
    pub(super) fn choose_file(&self, generator: &mut SmallRng) -> usize {
        let count =
            if generator.random_bool(0.2) { LARGE_FILE_COUNT } else { self.corpus.files.len() };
        self.corpus.files.start + generator.random_range(0..count)
    }

    pub(super) async fn upload_file(&self, number: usize, generator: &mut SmallRng) -> Result<()> {
        let version = self.registers.lock().begin_write([number], false);
        let (name, content) = block_in_place(|| self.corpus.generate_content(number, version));
        let path = format!("/v1/documents/{}", format_id(number));
        self.send_write("Upload", version, generator, |gateway| {
            let form =
                Form::new().part("file", Part::stream(content.clone()).file_name(name.clone()));
            let keywords = list_keywords(number, version).into_iter();
            let form = keywords.fold(form, |form, keyword| form.text("keyword", keyword));
            gateway.build_request(Method::PUT, &path).multipart(form)
        })
        .await
    }

    /// Deletes 2% of `numbers`, and at least one, in a batch.
    async fn delete_documents(
        &self,
        numbers: Range<usize>,
        generator: &mut SmallRng,
    ) -> Result<()> {
        let count = (numbers.len() / 50).clamp(1, 5000);
        let numbers = numbers.choose_multiple(generator, count);
        let operations =
            numbers.iter().map(|&number| json!({"op": "delete", "id": format_id(number)}));
        let body = json!({"operations": Vec::from_iter(operations)});
        let version = self.registers.lock().begin_write(numbers, true);
        self.send_write("LargeDelete", version, generator, |gateway| {
            gateway.build_request(Method::POST, "/v1/batch").json(&body)
        })
        .await
    }
}
