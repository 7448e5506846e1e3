//! The IDs, labels, files and keys of one matter, and the reads that show its state.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Context, Result};
use bytes::Bytes;
use reqwest::multipart::{Form, Part};
use reqwest::{Method, RequestBuilder};
use sealdex_api::{DocumentResponse, SearchResponse};
use serde_json::json;

use super::model::{
    CONTAINER_COUNT, Caller, ContainerIndex, Label, Labels, MESSAGE_COUNT, Members, Message,
    Messages, View,
};
use crate::gateway_client::{GatewayClient, send_request};
use crate::retry::retry_until_success;

pub(super) struct Matter {
    /// A part of all its IDs, labels and words. No name begins another.
    pub name: String,
    pub faulty_gateway: GatewayClient,
    pub healthy_gateway: GatewayClient,
    /// Whether its containers are mailboxes instead of ZIP files.
    has_mailboxes: bool,
    user_secret: String,
    /// What the ID of each message adds to that of its container.
    suffixes: BTreeMap<Message, String>,
}

impl Matter {
    pub async fn create(index: usize, gateways: &[GatewayClient]) -> Result<Self> {
        let (name, gateway) = (format!("case{index}x"), &gateways[1]);
        let key = json!({"name": name, "scope": "write", "export": true, "require": [format!("matter:{name}")]});
        let secret = gateway.post_json("/v1/api-keys", &key).await?["key"].take();
        let mut matter = Self {
            name,
            faulty_gateway: gateways[0].clone(),
            healthy_gateway: gateway.clone(),
            has_mailboxes: index % 2 == 1,
            user_secret: serde_json::from_value(secret)?,
            suffixes: BTreeMap::new(),
        };
        let wall = json!({"deny": [matter.format_label(Label::Wall)], "people": [matter.name]});
        send_request(
            gateway.build_request(Method::PUT, &format!("/v1/walls/{}", matter.name)).json(&wall),
        )
        .await?;

        // The IDs of messages are hashes, so a first upload shows them.
        let all = Messages::from_iter(0..MESSAGE_COUNT);
        send_request(matter.build_upload(gateway, 0, &all, &Labels::new())?).await?;
        for message in all {
            let reply = gateway
                .post_json("/v1/search", &json!({"query": matter.format_word(message)}))
                .await?;
            let suffix = reply["ids"][0]
                .as_str()
                .and_then(|id| id.strip_prefix(&matter.format_container_id(0)));
            matter.suffixes.insert(message, suffix.context("a message is missing")?.into());
        }
        let deletion =
            matter.build_document_request(gateway, Method::DELETE, &matter.format_container_id(0));
        send_request(deletion).await?;
        Ok(matter)
    }

    pub fn authorize(&self, gateway: &GatewayClient, caller: Caller) -> GatewayClient {
        match caller {
            Caller::Admin => gateway.clone(),
            Caller::User => gateway.with_api_key(&self.user_secret),
        }
    }

    /// Returns the label that every document of the matter has.
    pub fn format_scope(&self) -> String {
        format!("matter:{}", self.name)
    }

    pub fn format_label(&self, label: Label) -> String {
        format!("{label:?}:{}", self.name).to_lowercase()
    }

    pub fn format_labels(&self, labels: &Labels) -> Vec<String> {
        labels.iter().map(|&label| self.format_label(label)).chain([self.format_scope()]).collect()
    }

    pub fn format_word(&self, message: Message) -> String {
        format!("{}word{message}", self.name)
    }

    pub fn format_container_id(&self, index: ContainerIndex) -> String {
        format!("{}-{index}.{}", self.name, if self.has_mailboxes { "mbox" } else { "zip" })
    }

    pub fn format_source(&self, index: ContainerIndex) -> String {
        format!("host:/{}/{}", self.name, self.format_container_id(index))
    }

    pub fn format_member_id(&self, index: ContainerIndex, message: Message) -> String {
        self.format_container_id(index) + &self.suffixes[&message]
    }

    /// Returns `None` unless `id` is that of a member.
    pub fn parse_member_id(&self, id: &str) -> Option<(ContainerIndex, Message)> {
        let members = (0..CONTAINER_COUNT)
            .flat_map(|index| (0..MESSAGE_COUNT).map(move |message| (index, message)));
        members.into_iter().find(|&(index, message)| self.format_member_id(index, message) == id)
    }

    pub fn parse_labels(&self, keywords: &[String]) -> Labels {
        [Label::Wall, Label::Tag]
            .into_iter()
            .filter(|&label| keywords.contains(&self.format_label(label)))
            .collect()
    }

    /// Returns the messages whose words are in the uncompressed `bytes`.
    pub fn find_messages(&self, bytes: &[u8]) -> Messages {
        let text = String::from_utf8_lossy(bytes);
        (0..MESSAGE_COUNT).filter(|&message| text.contains(&self.format_word(message))).collect()
    }

    pub fn build_document_request(
        &self,
        gateway: &GatewayClient,
        method: Method,
        id: &str,
    ) -> RequestBuilder {
        gateway.build_request(method, &format!("/v1/documents/{}", id.replace('/', "%2F")))
    }

    pub fn build_upload(
        &self,
        gateway: &GatewayClient,
        index: ContainerIndex,
        file: &Messages,
        labels: &Labels,
    ) -> Result<RequestBuilder> {
        let id = self.format_container_id(index);
        let form =
            Form::new().part("file", Part::bytes(self.encode_file(file)?).file_name(id.clone()));
        let form = self
            .format_labels(labels)
            .into_iter()
            .fold(form, |form, label| form.text("keyword", label));
        let form = form.text("source", self.format_source(index));
        Ok(self.build_document_request(gateway, Method::PUT, &id).multipart(form))
    }

    /// A ZIP file has a mailbox too, because a plain file may be taken for a deleted one that was renamed.
    fn encode_file(&self, file: &Messages) -> Result<Vec<u8>> {
        let encode_message = |&message: &Message| {
            let (day, name, word) = (message + 1, &self.name, self.format_word(message));
            format!(
                "From ann@a.example Sat Mar  1 10:00:00 2031\nFrom: ann@a.example\nTo: bob@a.example\n\
                 Date: {day} Mar 2031 10:00:00 +0000\nMessage-ID: <{name}{day}@a.example>\n\
                 Subject: Note\n\n{word}\n\n"
            )
        };
        let mailbox = String::from_iter(file.iter().map(encode_message));
        if self.has_mailboxes {
            return Ok(mailbox.into());
        }
        let mut archive = rawzip::ZipArchiveWriter::new(Vec::new());
        let (mut entry, config) = archive.new_file("inbox.mbox").start()?;
        let mut writer = config.wrap(&mut entry);
        writer.write_all(mailbox.as_bytes())?;
        let (_, descriptor) = writer.finish()?;
        entry.finish(descriptor)?;
        Ok(archive.finish()?)
    }

    /// Returns the members that `caller` finds in one snapshot.
    pub async fn search_members(&self, caller: Caller) -> Result<Members> {
        let search = json!({"query": self.format_scope(), "limit": 100, "include": ["metadata"]});
        let gateway = self.authorize(&self.healthy_gateway, caller);
        let reply =
            retry_until_success("a search", || gateway.post_json("/v1/search", &search)).await?;
        let hits =
            serde_json::from_value::<SearchResponse>(reply)?.summary.hits.unwrap_or_default();
        let parse_hit = |hit: sealdex_api::Hit| {
            let member = self
                .parse_member_id(&hit.id)
                .with_context(|| format!("{:?} is no member", hit.id))?;
            Ok((member, self.parse_labels(&hit.metadata.context("a hit lacks its labels")?.labels)))
        };
        hits.into_iter().map(parse_hit).collect()
    }

    pub async fn get_container(&self, index: ContainerIndex) -> Result<Option<DocumentResponse>> {
        let body = self.get_path(Caller::Admin, index, "").await?;
        Ok(body.map(|body| serde_json::from_slice(&body)).transpose()?)
    }

    /// Returns the messages in the bytes of a container, unless `caller` is refused.
    pub async fn download_container(
        &self,
        caller: Caller,
        index: ContainerIndex,
    ) -> Result<Option<Messages>> {
        Ok(self.get_path(caller, index, "/content").await?.map(|bytes| self.find_messages(&bytes)))
    }

    async fn get_path(
        &self,
        caller: Caller,
        index: ContainerIndex,
        suffix: &str,
    ) -> Result<Option<Bytes>> {
        let path = format!("/v1/documents/{}{suffix}", self.format_container_id(index));
        let gateway = self.authorize(&self.healthy_gateway, caller);
        retry_until_success("a get", || async {
            match gateway.get_bytes(&path).await {
                Err(error) if matches!(error.status, Some(403 | 404)) => Ok(None),
                result => Ok(Some(result?)),
            }
        })
        .await
    }

    /// Reads the containers and their members, not in one snapshot.
    pub async fn read_view(&self) -> Result<View> {
        let mut view =
            View { members: self.search_members(Caller::Admin).await?, ..View::default() };
        for index in 0..CONTAINER_COUNT {
            let container = self.get_container(index).await?;
            view.containers
                .extend(container.map(|stored| (index, self.parse_labels(&stored.keywords))));
        }
        Ok(view)
    }
}
