//! Streamed searches, downloads, exports and backups. Each returns whether it got a reply to check.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context as _, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use reqwest::Method;
use sealdex_api::{DocumentLine, SearchResponse};
use serde_json::json;
use tokio::task::block_in_place;

use super::context::{Context, send_transfer};
use super::corpus::{ABSENT, format_id, format_tags, get_tags, identify_version, parse_id};
use crate::checker::ViolationKind;
use crate::cluster::Cluster;
use crate::gateway_client::GatewayClient;

impl Context {
    pub(super) async fn check_search(&self, gateway: &GatewayClient, tags: u8) -> Result<bool> {
        let start_time = self.registers.lock().advance_time();
        let request = gateway.build_request(Method::POST, "/v1/search");
        let request = request.json(&json!({"keywords": format_tags(tags)}));
        let Some(reply) = self.send_read("LargeSearch", request).await? else { return Ok(false) };
        block_in_place(|| {
            let SearchResponse { ids, summary } = serde_json::from_slice(&reply)?;
            let count = summary.count.context("the reply has no count")? as usize;
            ensure!(count == ids.len(), "a search has count {count} and {} IDs", ids.len());
            let mut is_found = vec![false; self.corpus.files.end];
            for id in ids {
                let flag = parse_id(&id).and_then(|number| is_found.get_mut(number));
                ensure!(
                    flag.is_some_and(|flag| !std::mem::replace(flag, true)),
                    "{id} is foreign or repeats"
                );
            }
            let is_match = |number, version| get_tags(number, version) & tags == tags;
            self.registers.lock().check_search(start_time, &is_found, is_match)?;
            Ok(true)
        })
    }

    pub(super) async fn check_content(
        &self,
        gateway: &GatewayClient,
        number: usize,
    ) -> Result<bool> {
        let start_time = self.registers.lock().advance_time();
        let path = format!("/v1/documents/{}/content", format_id(number));
        let result =
            match send_transfer("Download", gateway.build_request(Method::GET, &path)).await? {
                Err(error) if error.status == Some(404) => Ok(None),
                result => result.map(Some),
            };
        let Some(content) = self.record_result("Download", result)? else { return Ok(false) };
        let explains = |version| {
            content == (version != ABSENT).then(|| self.corpus.generate_content(number, version).1)
        };
        let kind = ViolationKind::WrongVersion;
        block_in_place(|| {
            self.registers.lock().check_document(number, start_time, explains, kind, "a download")
        })?;
        Ok(true)
    }

    pub(super) async fn check_export(&self, gateway: &GatewayClient) -> Result<bool> {
        let start_time = self.registers.lock().advance_time();
        let request = gateway.build_request(Method::GET, "/v1/export");
        let Some(lines) = self.send_read("Export", request).await? else { return Ok(false) };
        block_in_place(|| self.check_lines(start_time, &lines)).context("in an export")?;
        self.last_export_bytes.store(lines.len() as u64, Relaxed);
        Ok(true)
    }

    /// Adds a backup to the incremental `chain`, restores that into a new cluster, and checks it.
    pub(super) async fn check_backup(
        &self,
        gateway: &GatewayClient,
        chain: &mut Vec<(u64, Bytes)>,
    ) -> Result<bool> {
        let Some(epoch) = get_key_epoch(gateway).await else { return Ok(false) };
        chain.retain(|(base_epoch, _)| *base_epoch == epoch);
        let start_time = self.registers.lock().advance_time();
        let (kind, request) = match chain.first() {
            None => ("Backup", gateway.build_request(Method::GET, "/v1/backup")),
            Some((_, base)) => (
                "Incremental",
                gateway.build_request(Method::POST, "/v1/backup").body(base.clone()),
            ),
        };
        let result = send_transfer(kind, request).await?;
        // After a switch of the key, the base is refused, and the key of a full backup is unknown.
        if get_key_epoch(gateway).await != Some(epoch) {
            return Ok(false);
        }
        let Some(backup) = self.record_result(kind, result)? else { return Ok(false) };
        chain.insert(0, (epoch, backup));
        let backups = Vec::from_iter(chain.iter().map(|(_, backup)| &backup[..])).concat();
        let target = Cluster::start(self.master_keys.build_reference_options(epoch)).await?;
        let restore = target.gateways[0].build_request(Method::POST, "/v1/restore");
        send_transfer("the reference restore", restore.body(backups)).await??;
        let export = target.gateways[0].build_request(Method::GET, "/v1/export");
        let lines = send_transfer("the reference export", export).await??;
        block_in_place(|| self.check_lines(start_time, &lines)).context("in a restored backup")?;
        Ok(true)
    }

    fn check_lines(&self, start_time: u32, lines: &[u8]) -> Result<()> {
        let mut versions = vec![ABSENT; self.corpus.files.end];
        for line in serde_json::Deserializer::from_slice(lines).into_iter() {
            let DocumentLine { id, keywords, text, file, .. } = line?;
            let Some(number) = parse_id(&id) else { continue };
            ensure!(versions.get(number) == Some(&ABSENT), "{id} is foreign or repeats");
            let version = identify_version(number, keywords.unwrap_or_default());
            versions[number] = version.with_context(|| format!("{id} has wrong keywords"))?;
            let content = match file {
                Some(file) => BASE64_STANDARD.decode(file.content_base64)?,
                None => text.unwrap_or_default().into_bytes(),
            };
            let (_, expected) = self.corpus.generate_content(number, versions[number]);
            ensure!(content == expected, "{id} has a wrong content");
        }
        Ok(self.registers.lock().check_snapshot(start_time, &versions)?)
    }
}

async fn get_key_epoch(gateway: &GatewayClient) -> Option<u64> {
    gateway.get_status().await.ok()?["master_key"]["epoch"].as_u64()
}
