//! A model of imports whose containers and members arrive in any order, between other requests.
//!
//! Whatever the order, the result is that of the whole import followed by those requests. Other tests
//! of what a container or a member records follow the model.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::prelude::*;
use sealdex_text::ExtractedText;

use super::containers::{add_container, change_labels, export_documents, open_split};
use super::*;
use crate::document::hash_content;

const CONTAINER_COUNT: usize = 12;
const STAGE_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
enum ImportKind {
    /// One request, which publishes each stage.
    Chunks,
    /// One request, which commits each stage.
    Batches,
    /// One request for each stage, which learns from seals what has preceded it.
    Requests,
}

/// The expected state at one ID.
#[derive(Debug)]
struct ContainerModel {
    id: String,
    /// Empty if the container is deleted.
    keys: Vec<&'static str>,
    labels: BTreeSet<String>,
    has_content: bool,
}

impl ContainerModel {
    async fn apply_random_request(&mut self, client: &Client, random: &mut StdRng) {
        let id = &self.id;
        match random.random_range(0..8) {
            0..=2 if !self.keys.is_empty() => {
                let label = format!("label{}", random.random_range(0..3));
                change_labels(client, id, &label, "").await;
                self.labels.insert(label);
            }
            3 | 4 if self.keys.len() > 1 => {
                let key = self.keys.remove(random.random_range(0..self.keys.len()));
                client.delete_document(&format!("{id}!/{key}")).await.unwrap();
                self.has_content = false;
            }
            5 => {
                client.delete_document(id).await.unwrap();
                (self.keys, self.labels, self.has_content) = (vec![], ["all".into()].into(), true);
                if random.random() {
                    add_container(client, id, "other", "rent").await;
                    self.keys.push("other");
                }
            }
            _ => {}
        }
    }

    async fn check_state(&self, client: &Client, description: &str) {
        let description = format!("{description}: {self:?}");
        assert!(client.open_split(&self.id, Vec::new()).await.unwrap().is_none());
        let container = client.get_document(&self.id).await.unwrap();
        assert_eq!(container.is_some(), !self.keys.is_empty(), "{description}");
        if let Some(container) = container {
            let access = client.decide_content_access(&container, &Default::default()).await;
            assert_eq!(
                access.unwrap() == ContentAccess::Allowed,
                self.has_content,
                "{description}"
            );
            assert_eq!(BTreeSet::from_iter(container.keywords), self.labels, "{description}");
        }
        for key in ["a", "b", "c", "other"] {
            let member = client.get_document(&format!("{}!/{key}", self.id)).await.unwrap();
            let labels = member.map(|member| BTreeSet::from_iter(member.keywords));
            let expected = self.keys.contains(&key).then_some(&self.labels);
            assert_eq!(labels.as_ref(), expected, "member {key} of {description}");
        }
    }
}

async fn run_import_model(kind: ImportKind) {
    let (_servers, client) = start_cluster(1).await;
    let seed = rand::random();
    let mut random = StdRng::seed_from_u64(seed);
    let (mut models, mut stages) = (Vec::new(), vec![Vec::new(); STAGE_COUNT]);
    for id in (0..CONTAINER_COUNT).map(|index| format!("box{index}")) {
        add_container(&client, &id, "a b c", "lease").await;
        for line in export_documents(&client, &format!("{id} {id}!/a {id}!/b {id}!/c")).await {
            stages.choose_mut(&mut random).unwrap().push(line);
        }
        // It precedes the import, which removes it.
        if random.random() {
            change_labels(&client, &id, "earlier", "").await;
        }
        let (keys, labels) = (vec!["a", "b", "c"], ["all".into()].into());
        models.push(ContainerModel { id, keys, labels, has_content: true });
    }

    let attempt = client.begin_attempt(Some("import"), None);
    let (mut bulk, mut batches, mut parent) = (None, None, None);
    match kind {
        ImportKind::Chunks => bulk = Some(client.begin_import().await.unwrap()),
        ImportKind::Batches => {
            batches = Some(client.begin_batch_import(attempt, Default::default()).await.unwrap())
        }
        ImportKind::Requests => parent = client.join_import_parent(&attempt, "all").await.unwrap(),
    }
    for (index, lines) in stages.into_iter().enumerate() {
        for model in &mut models {
            model.apply_random_request(&client, &mut random).await;
        }
        if let Some(importer) = &mut bulk {
            let mut encoded = EncodedDocuments::default();
            lines.into_iter().for_each(|line| encoded.push(line).unwrap());
            importer.add_documents(encoded).await.unwrap();
            importer.publish_received_documents().await.unwrap();
        } else if let Some(importer) = &mut batches {
            importer.apply_batch(lines).await.unwrap();
        } else if let Some(parent) = &parent {
            let attempt = client.begin_attempt(Some(&format!("request {index}")), None);
            let kind = JobKind::ImportPart { parent: parent.get_id() };
            if random.random() {
                let importer = client.begin_importer(attempt, kind, std::env::temp_dir());
                finish_import(importer.await.unwrap(), lines).await;
            } else {
                let importer = client.begin_batch_importer(attempt, kind, Default::default());
                importer.await.unwrap().finish(lines).await.unwrap();
            }
        }
    }
    if let Some(importer) = bulk {
        importer.finish().await.unwrap();
    } else if let Some(mut importer) = batches {
        importer.finish(Vec::new()).await.unwrap();
    }
    for model in &models {
        model.check_state(&client, &format!("{kind:?} with seed {seed}")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_of_containers_ends_as_if_it_had_preceded_the_concurrent_requests() {
    let kinds = [ImportKind::Chunks, ImportKind::Batches, ImportKind::Requests];
    futures::future::join_all(kinds.map(|kind| Box::pin(run_import_model(kind)))).await;
}

#[tokio::test]
async fn interrupted_first_expansion_keeps_an_attachment_whose_duplicate_was_deleted() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "message", "lease").await;
    let mut body =
        Body::from_extracted_file("box".into(), Bytes::from("expanded"), Default::default());
    body.mark_as_container(None);
    body.apply_copy_rules(true);
    client.put_document(Document { body, ..create_document("box", "all") }).await.unwrap();
    let summarize_member = |key: &str, family_role| MemberSummary {
        key: key.into(),
        path: key.into(),
        content_hash: hash_content(key.as_bytes()),
        family_role: Some(family_role),
        ..MemberSummary::default()
    };
    let family = [
        MemberSummary {
            other_hashes: vec![hash_content(b"lease message")],
            duplicate_key: Some([1; 16]),
            message_keys: vec![[1; 16]],
            has_identity: true,
            ..summarize_member("message", FamilyRole::Parent)
        },
        summarize_member("message!/terms", FamilyRole::Attachment),
    ];
    for stored_count in [1, 2] {
        let mut split = open_split(&client, "box").await;
        split.match_members(family.to_vec(), Default::default()).await.unwrap();
        let members = family[..stored_count].iter().map(|summary| {
            let extracted =
                ExtractedText { duplicate_key: summary.duplicate_key, ..Default::default() };
            let (name, content) =
                (format!("box/{}", summary.key), Bytes::from(summary.key.clone()));
            SplitMember {
                summary: summary.clone(),
                is_copy_of_deleted: summary.family_role == Some(FamilyRole::Attachment),
                has_deleted_part: false,
                inherited_labels: Vec::new(),
                body: async { Ok::<_, Error>(Body::from_extracted_file(name, content, extracted)) },
            }
        });
        split.store_members(members.collect()).await.unwrap();
    }
    assert_eq!(search_ids(&client, "all").await, ["box!/message", "box!/message!/terms"]);
}
