//! An authenticated endpoint: route, required scope, concurrency class and handler.

use axum::extract::Request;
use axum::response::Response;
use axum::routing::MethodFilter;
use futures::future::BoxFuture;
use sealdex_api::access::Permission;

use crate::admission::RequestClass;
use crate::context::RequestContext;
use crate::error::ApiError;

/// `Ok` has the status 200.
pub(crate) type HandlerResult = Result<Response, ApiError>;

pub(crate) struct Endpoint {
    /// The handler's name, which is also its name in OpenAPI, metrics and the audit log.
    pub operation: &'static str,
    pub method: MethodFilter,
    pub path: &'static str,
    pub permission: Permission,
    pub class: RequestClass,
    /// Whether the handler reads query parameters, and refuses unknown ones. Otherwise any but
    /// that of the path is refused.
    pub reads_query_string: bool,
    pub handler: for<'a> fn(&'a mut RequestContext, Request) -> BoxFuture<'a, HandlerResult>,
}

impl Endpoint {
    /// Returns the name of the parameter in `path`, whose value may also be in the query string.
    pub fn get_path_parameter(&self) -> Option<&'static str> {
        Some(self.path.split_once('{')?.1.split_once('}')?.0)
    }

    /// Whether the handler changes nothing outside a [`Job`](sealdex_client::Job).
    pub fn is_job(&self) -> bool {
        matches!(
            self.path,
            "/v1/import" | "/v1/restore" | "/v1/update-by-query" | "/v1/delete-by-query"
        ) || self.path.ends_with("-jobs")
    }
}
