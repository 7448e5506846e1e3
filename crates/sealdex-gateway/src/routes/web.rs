//! The web page, compiled into the binary.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'";

macro_rules! script {
    ($name:literal) => {
        (
            concat!("/", $name),
            "text/javascript; charset=utf-8",
            include_str!(concat!("../../web/", $name)),
        )
    };
}

/// The path, media type and content of each file.
const ASSETS: [(&str, &str, &str); 17] = [
    ("/", "text/html; charset=utf-8", include_str!("../../web/index.html")),
    script!("address.js"),
    script!("api.js"),
    script!("app.js"),
    script!("cluster.js"),
    script!("dom.js"),
    script!("facets.js"),
    script!("notices.js"),
    script!("reader.js"),
    script!("results.js"),
    script!("saved.js"),
    script!("selection.js"),
    script!("session.js"),
    script!("upload.js"),
    script!("versions.js"),
    script!("watchdog.js"),
    ("/style.css", "text/css; charset=utf-8", include_str!("../../web/style.css")),
];

pub(crate) fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    ASSETS.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
