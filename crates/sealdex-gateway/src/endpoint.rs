//! The table of authenticated endpoints: route, required scope, concurrency class and handler.

use axum::extract::Request;
use axum::response::Response;
use axum::routing::MethodFilter;
use futures::future::BoxFuture;

use crate::access::Scope;
use crate::admission::RequestClass;
use crate::context::RequestContext;
use crate::error::ApiError;
use crate::routes::{
    api_keys, backup, cluster, documents, export, import, multi_search, search, updates,
};

/// `Ok` has the status 200.
pub(crate) type HandlerResult = Result<Response, ApiError>;

pub(crate) struct Endpoint {
    /// The handler's name, which is also its name in OpenAPI, metrics and the audit log.
    pub operation: &'static str,
    pub method: MethodFilter,
    pub path: &'static str,
    pub scope: Scope,
    pub class: RequestClass,
    pub handler: for<'a> fn(&'a mut RequestContext, Request) -> BoxFuture<'a, HandlerResult>,
}

macro_rules! endpoint {
    ($method:ident $path:literal, $scope:ident, $class:ident, $module:ident::$handler:ident) => {
        &Endpoint {
            operation: stringify!($handler),
            method: MethodFilter::$method,
            path: $path,
            scope: Scope::$scope,
            class: RequestClass::$class,
            handler: |context, request| Box::pin($module::$handler(context, request)),
        }
    };
}

pub(crate) static ENDPOINTS: &[&Endpoint] = &[
    endpoint!(POST "/v1/search", Read, Read, search::search_documents),
    endpoint!(POST "/v1/multi-search", Read, Read, multi_search::search_many),
    endpoint!(GET "/v1/documents/{id}", Read, Read, documents::get_document),
    endpoint!(GET "/v1/documents/{id}/content", Read, Read, documents::get_content),
    endpoint!(GET "/v1/export", Read, Transfer, export::export_documents),
    endpoint!(GET "/v1/status", Read, Read, cluster::get_status),
    endpoint!(GET "/metrics", Read, Read, cluster::get_metrics),
    endpoint!(PUT "/v1/documents/{id}", Write, Update, updates::put_document),
    endpoint!(DELETE "/v1/documents/{id}", Write, Update, updates::delete_document),
    endpoint!(POST "/v1/batch", Write, Update, updates::apply_batch),
    endpoint!(POST "/v1/import", Write, Transfer, import::import_documents),
    endpoint!(GET "/v1/backup", Admin, Transfer, backup::create_backup),
    endpoint!(POST "/v1/restore", Admin, Transfer, backup::restore_backup),
    endpoint!(POST "/v1/compact", Admin, Administration, cluster::compact_cluster),
    endpoint!(POST "/v1/verify", Admin, Administration, cluster::verify_cluster),
    endpoint!(POST "/v1/nodes", Admin, Administration, cluster::add_node),
    endpoint!(DELETE "/v1/nodes/{number}", Admin, Administration, cluster::remove_node),
    endpoint!(GET "/v1/api-keys", Admin, Administration, api_keys::list_api_keys),
    endpoint!(POST "/v1/api-keys", Admin, Administration, api_keys::create_api_key),
    endpoint!(DELETE "/v1/api-keys/{name}", Admin, Administration, api_keys::revoke_api_key),
];
