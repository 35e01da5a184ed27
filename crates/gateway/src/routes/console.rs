//! The web console's files, embedded in the binary. They contain no cluster data.

use axum::{Router, http::header, routing::get};

/// Returns the path, the media type and the content of a file in `console/`.
macro_rules! embed_file {
    ($name:literal) => {
        embed_file!($name, "text/javascript; charset=utf-8")
    };
    ($name:literal, $media_type:literal) => {
        (concat!("/console/", $name), $media_type, include_str!(concat!("../../console/", $name)))
    };
}

const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../console/index.html")),
    embed_file!("console.css", "text/css; charset=utf-8"),
    embed_file!("icon.svg", "image/svg+xml"),
    embed_file!("api.js"),
    embed_file!("audit.js"),
    embed_file!("cluster.js"),
    embed_file!("dom.js"),
    embed_file!("downloads.js"),
    embed_file!("format.js"),
    embed_file!("inputs.js"),
    embed_file!("json.js"),
    embed_file!("load.js"),
    embed_file!("main.js"),
    embed_file!("plot.js"),
    embed_file!("polling.js"),
    embed_file!("text.js"),
    embed_file!("workload.js"),
];

/// Forbids outside assets, inline scripts, framing and every DOM call that parses HTML.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
     frame-ancestors 'none'; require-trusted-types-for 'script'";

pub(super) fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().copied().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
