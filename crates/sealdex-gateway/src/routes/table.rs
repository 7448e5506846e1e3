//! The table of authenticated endpoints.

use axum::routing::MethodFilter;
use sealdex_api::access::Permission;

use super::{
    archive, backup, by_query, cluster, directory, documents, drives, export, file_entries, holds,
    import, jobs, labels, membership, multi_search, restore, search, sign_on, term_report, text,
    updates,
};
use crate::admission::RequestClass;
use crate::endpoint::Endpoint;
use crate::routes::{audit, time_zone, upgrade};

macro_rules! endpoint {
    ($method:ident $path:literal, $permission:ident, $class:ident, $module:ident::$handler:ident $(, $flag:ident)?) => {
        &Endpoint {
            operation: stringify!($handler),
            method: MethodFilter::$method,
            path: $path,
            permission: Permission::$permission,
            class: RequestClass::$class,
            reads_query_string: matches!(stringify!($($flag)?).as_bytes(), b"reads_query_string"),
            handler: |context, request| Box::pin($module::$handler(context, request)),
        }
    };
}

pub(crate) static ENDPOINTS: &[&Endpoint] = &[
    endpoint!(POST "/v1/search", Read, Read, search::search_documents),
    endpoint!(POST "/v1/multi-search", Read, Read, multi_search::search_many),
    endpoint!(POST "/v1/term-report", Read, Read, term_report::report_terms),
    endpoint!(GET "/v1/documents/{id}", Read, Read, documents::get_document, reads_query_string),
    endpoint!(GET "/v1/documents/{id}/content", Read, Read, documents::get_content, reads_query_string),
    endpoint!(POST "/v1/documents/{id}/text", Read, Read, text::get_text, reads_query_string),
    endpoint!(POST "/v1/readable-documents", Read, Administration, documents::find_readable_documents),
    endpoint!(GET "/v1/export", Export, Transfer, export::export_documents, reads_query_string),
    endpoint!(GET "/v1/status", Monitor, Monitoring, cluster::get_status),
    endpoint!(GET "/metrics", Monitor, Monitoring, cluster::get_metrics),
    endpoint!(PUT "/v1/documents/{id}", Write, Update, updates::put_document, reads_query_string),
    endpoint!(DELETE "/v1/documents/{id}", Write, Update, updates::delete_document, reads_query_string),
    endpoint!(PATCH "/v1/documents/{id}", Write, Update, updates::patch_document, reads_query_string),
    endpoint!(POST "/v1/documents/{id}/release", Admin, Transfer, updates::release_container, reads_query_string),
    endpoint!(POST "/v1/update-by-query", Write, Transfer, by_query::update_by_query),
    endpoint!(POST "/v1/delete-by-query", Write, Transfer, by_query::delete_by_query),
    endpoint!(POST "/v1/export-by-query", Export, Transfer, archive::export_by_query),
    endpoint!(POST "/v1/check-labels", Write, Read, labels::check_labels),
    endpoint!(POST "/v1/batch", Write, Update, updates::apply_batch),
    endpoint!(POST "/v1/import", Write, Transfer, import::import_documents, reads_query_string),
    endpoint!(POST "/v1/import/buckets", Write, Read, import::get_import_buckets),
    endpoint!(GET "/v1/jobs", Write, Administration, jobs::list_jobs),
    endpoint!(GET "/v1/jobs/{id}", Write, Administration, jobs::get_job),
    endpoint!(POST "/v1/backup-jobs", Admin, Administration, jobs::start_backup),
    endpoint!(POST "/v1/restore-jobs", Admin, Administration, jobs::start_restore),
    endpoint!(POST "/v1/verify-jobs", Admin, Administration, jobs::start_verification),
    endpoint!(POST "/v1/jobs/{id}/cancel", Write, Administration, jobs::cancel_job),
    endpoint!(GET "/v1/directory-rules", Write, Administration, drives::list_directory_rules),
    endpoint!(POST "/v1/directory-rules", Write, Administration, drives::create_directory_rule),
    endpoint!(DELETE "/v1/directory-rules/{id}", Admin, Administration, drives::remove_directory_rule),
    endpoint!(POST "/v1/directory-labels", Write, Administration, drives::find_directory_labels),
    endpoint!(GET "/v1/drives", Write, Administration, file_entries::list_drives),
    endpoint!(POST "/v1/drives", Write, Administration, file_entries::put_drive),
    endpoint!(POST "/v1/drives/find", Write, Administration, file_entries::find_drives),
    endpoint!(POST "/v1/file-entries/list", Write, Administration, file_entries::list_file_entries),
    endpoint!(POST "/v1/file-entries/find", Write, Administration, file_entries::find_file_entries),
    endpoint!(POST "/v1/file-entries/commit", Write, Administration, file_entries::commit_file_entries),
    endpoint!(GET "/v1/backup", Admin, Backup, backup::create_backup),
    endpoint!(POST "/v1/backup", Admin, Backup, backup::create_incremental_backup),
    endpoint!(POST "/v1/restore", Admin, Backup, restore::restore_backup, reads_query_string),
    endpoint!(GET "/v1/holds", Admin, Administration, holds::list_holds),
    endpoint!(POST "/v1/holds", Admin, Administration, holds::create_hold),
    endpoint!(DELETE "/v1/holds/{name}", Admin, Administration, holds::release_hold),
    endpoint!(GET "/v1/audit", Admin, Transfer, audit::read_audit_log, reads_query_string),
    endpoint!(GET "/v1/audit/retention", Admin, Administration, audit::get_audit_retention),
    endpoint!(PUT "/v1/audit/retention", Admin, Administration, audit::put_audit_retention),
    endpoint!(GET "/v1/time-zone", Admin, Administration, time_zone::get_time_zone),
    endpoint!(PUT "/v1/time-zone", Admin, Administration, time_zone::put_time_zone),
    endpoint!(POST "/v1/compact", Admin, Administration, cluster::compact_cluster),
    endpoint!(POST "/v1/verify", Admin, Administration, cluster::verify_cluster),
    endpoint!(POST "/v1/key-rotation", Admin, Administration, cluster::start_key_rotation),
    endpoint!(GET "/v1/upgrade", Admin, Administration, upgrade::get_upgrade_status),
    endpoint!(POST "/v1/upgrade/finalize", Admin, Administration, upgrade::finalize_upgrade),
    endpoint!(POST "/v1/accept-loss", Admin, Monitoring, cluster::accept_loss),
    endpoint!(POST "/v1/nodes", Admin, Administration, membership::add_node),
    endpoint!(DELETE "/v1/nodes/{number}", Admin, Administration, membership::remove_node),
    endpoint!(PUT "/v1/nodes/{number}/zone", Admin, Administration, membership::set_node_zone),
    endpoint!(DELETE "/v1/gateways/{id}", Admin, Administration, membership::revoke_gateway, reads_query_string),
    endpoint!(GET "/v1/api-keys", Admin, Administration, directory::list_api_keys),
    endpoint!(POST "/v1/api-keys", Admin, Administration, directory::create_api_key),
    endpoint!(DELETE "/v1/api-keys/{name}", Admin, Administration, directory::revoke_api_key),
    endpoint!(GET "/v1/identity", Read, Administration, directory::get_identity),
    endpoint!(GET "/v1/groups", Admin, Administration, directory::list_groups),
    endpoint!(PUT "/v1/groups/{name}", Admin, Administration, directory::put_group),
    endpoint!(DELETE "/v1/groups/{name}", Admin, Administration, directory::remove_group),
    endpoint!(GET "/v1/walls", Admin, Administration, directory::list_walls),
    endpoint!(PUT "/v1/walls/{name}", Admin, Administration, directory::put_wall),
    endpoint!(DELETE "/v1/walls/{name}", Admin, Administration, directory::remove_wall),
    endpoint!(GET "/v1/sign-on", Admin, Administration, sign_on::get_sign_on),
    endpoint!(PUT "/v1/sign-on", Admin, Administration, sign_on::put_sign_on),
    endpoint!(DELETE "/v1/sign-on", Admin, Administration, sign_on::remove_sign_on),
    endpoint!(GET "/v1/people", Admin, Administration, sign_on::list_people),
    endpoint!(POST "/v1/people/{name}/sign-out", Admin, Administration, sign_on::sign_out_person),
];
