//! `GET /openapi.json`, generated from the handlers' annotations and types.

use std::collections::HashSet;
use std::sync::LazyLock;

use axum::response::Response;
use sealdex_api::ErrorResponse;
use utoipa::OpenApi;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, Required, ResponseBuilder};

use super::{
    archive, backup, by_query, cluster, directory, documents, drives, export, file_entries, holds,
    import, jobs, labels, membership, multi_search, restore, search, sign_in, sign_on, text,
    updates,
};
use crate::response::{JSON_MEDIA_TYPE, respond_with_json};

#[derive(OpenApi)]
#[openapi(
    info(title = "Sealdex", description = "Exact multi-keyword search over encrypted documents."),
    paths(
        search::search_documents,
        multi_search::search_many,
        super::term_report::report_terms,
        super::saved_searches::save_search,
        super::saved_searches::list_saved_searches,
        super::saved_searches::remove_saved_search,
        super::saved_searches::list_new_matches,
        super::saved_searches::mark_matches_seen,
        documents::get_document,
        documents::get_document_actions,
        documents::get_content,
        documents::find_readable_documents,
        text::get_text,
        updates::put_document,
        updates::delete_document,
        updates::release_container,
        updates::patch_document,
        updates::apply_batch,
        labels::check_labels,
        by_query::update_by_query,
        by_query::delete_by_query,
        archive::export_by_query,
        holds::list_holds,
        holds::create_hold,
        holds::release_hold,
        super::audit::read_audit_log,
        super::audit::get_audit_retention,
        super::audit::put_audit_retention,
        super::upgrade::get_upgrade_status,
        super::upgrade::finalize_upgrade,
        super::time_zone::get_time_zone,
        super::time_zone::put_time_zone,
        import::import_documents,
        import::get_import_buckets,
        jobs::list_jobs,
        jobs::get_job,
        jobs::start_backup,
        jobs::start_restore,
        jobs::start_verification,
        jobs::cancel_job,
        drives::list_directory_rules,
        drives::create_directory_rule,
        drives::remove_directory_rule,
        drives::find_directory_labels,
        file_entries::list_drives,
        file_entries::put_drive,
        file_entries::find_drives,
        file_entries::list_file_entries,
        file_entries::find_file_entries,
        file_entries::add_text_files,
        file_entries::commit_file_entries,
        export::export_documents,
        backup::create_backup,
        backup::create_incremental_backup,
        restore::restore_backup,
        directory::list_api_keys,
        directory::create_api_key,
        directory::revoke_api_key,
        directory::get_identity,
        directory::list_groups,
        directory::put_group,
        directory::remove_group,
        directory::list_walls,
        directory::put_wall,
        directory::remove_wall,
        sign_on::get_sign_on,
        sign_on::put_sign_on,
        sign_on::remove_sign_on,
        sign_on::list_people,
        sign_on::sign_out_person,
        sign_in::get_sign_on_availability,
        sign_in::start_sign_in,
        sign_in::finish_sign_in,
        sign_in::sign_out,
        cluster::get_health,
        cluster::get_status,
        cluster::get_metrics,
        cluster::compact_cluster,
        cluster::verify_cluster,
        cluster::accept_loss,
        cluster::start_key_rotation,
        membership::add_node,
        membership::remove_node,
        membership::set_node_zone,
        membership::revoke_gateway,
    ),
    components(schemas(ErrorResponse, sealdex_api::BackupJobResult)),
    security(("api_key" = []))
)]
struct ApiDescription;

/// Whether the annotation of the handler `operation` has a request body.
pub(crate) fn has_request_body(operation: &str) -> bool {
    static OPERATIONS: LazyLock<HashSet<String>> = LazyLock::new(|| {
        let paths = ApiDescription::openapi().paths.paths.into_values();
        let all = paths.flat_map(|path| [path.get, path.put, path.post, path.patch, path.delete]);
        all.flatten().filter_map(|next| next.request_body.and(next.operation_id)).collect()
    });
    OPERATIONS.contains(operation)
}

pub(crate) async fn get_openapi() -> Response {
    let mut description = ApiDescription::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("api_key", bearer);
    let error_response = ResponseBuilder::new()
        .description("An error")
        .content(JSON_MEDIA_TYPE, Content::new(Some(Ref::from_schema_name("ErrorResponse"))))
        .build();
    for (name, path) in &mut description.paths.paths {
        let operations =
            [&mut path.get, &mut path.put, &mut path.post, &mut path.patch, &mut path.delete];
        for operation in operations.into_iter().flatten() {
            operation.responses.responses.insert("default".into(), error_response.clone().into());
            let Some(parameters) = &mut operation.parameters else { continue };
            let in_path =
                parameters.iter().find(|parameter| parameter.parameter_in == ParameterIn::Path);
            // These values are numbers or hexadecimal digits.
            let in_path = in_path
                .filter(|_| !name.starts_with("/v1/nodes/") && !name.starts_with("/v1/gateways/"));
            parameters.extend(in_path.cloned().map(|mut parameter| {
                (parameter.parameter_in, parameter.required) =
                    (ParameterIn::Query, Required::False);
                parameter.description =
                    Some("With `-` in the path, a value that a proxy might change there".into());
                parameter
            }));
        }
    }
    respond_with_json(&description)
}

#[cfg(test)]
mod tests {
    use axum::routing::MethodFilter;

    use super::*;
    use crate::routes::table::ENDPOINTS;

    #[test]
    fn every_endpoint_is_described() {
        let description = ApiDescription::openapi();
        for endpoint in ENDPOINTS {
            let path = &description.paths.paths[endpoint.path];
            let operation = match endpoint.method {
                MethodFilter::GET => &path.get,
                MethodFilter::PUT => &path.put,
                MethodFilter::POST => &path.post,
                MethodFilter::PATCH => &path.patch,
                _ => &path.delete,
            };
            let operation_id = operation.as_ref().and_then(|found| found.operation_id.as_deref());
            assert_eq!(operation_id, Some(endpoint.operation));
        }
    }
}
