//! `POST /v1/term-report`.

use axum::extract::Request;
use indexmap::IndexSet;
use sealdex_api::{
    GroupCounts, HitCounts, MAX_REPORT_TERMS, ReportCounts, TermReportBody, TermReportResponse,
    TermRow,
};
use sealdex_client::{GroupedCounts, TermReport};
use sealdex_text::query::{Query, Stemming, parse_stemmed_query};

use crate::admission::RequestClass;
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::request::read_json;
use crate::response::respond_with_json;
use crate::search::matches::prepare_search;
use crate::search::query_parsing::{QueryParser, parse_stemming};

/// Count the hits, unique hits and hits with families of many terms, in one snapshot
#[utoipa::path(post, path = "/v1/term-report", request_body = TermReportBody,
    responses((status = 200, description = "The counts, or the error of a term in its row", body = TermReportResponse)))]
pub(crate) async fn report_terms(context: &mut RequestContext, request: Request) -> HandlerResult {
    let body: TermReportBody = read_json(context, request.into_body()).await?;
    let term_count = body.terms.len();
    if term_count > MAX_REPORT_TERMS {
        let message = format!("terms has size {term_count}, above the limit of {MAX_REPORT_TERMS}");
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    context.set_audit_target(&body);
    let stemming = parse_stemming(body.stemming, body.language.as_deref())?;
    context.get_permit().reclassify_read(RequestClass::TextSearch).await?;
    let scope = prepare_search(context, body.query.as_deref().unwrap_or("*")).await?;
    let (mut parser, mut queries) = (QueryParser::new(context), IndexSet::new());
    let mut query_indexes = Vec::new();
    for term in &body.terms {
        let (text_bytes, source) = (term.len(), term.clone());
        let parse = move || Ok(parse_term(&source, stemming));
        let query = parser
            .parse_and_charge(context, text_bytes, parse, |query| query.as_ref().ok())
            .await?;
        query_indexes.push(query.map(|query| queries.insert_full(query).0));
    }
    let (client, queries) = (context.state.client.clone(), Vec::from_iter(queries));
    let permit = context.get_permit();
    let base_bytes = permit.get_reserved_bytes();
    let reserve_memory = |bytes| permit.reserve_memory(base_bytes + bytes);
    let report = Box::pin(client.report_terms(
        scope,
        &queries,
        body.group_by.as_deref(),
        body.deduplicate,
        reserve_memory,
    ))
    .await;
    let report = report.map_err(|error| error.with_segment_migration(&client))?;
    context.check_not_revoked()?;

    let describe = |counts, min_hits| {
        describe_counts(&report, counts, body.group_by.as_ref().map(|_| min_hits))
    };
    let rows = body.terms.iter().zip(query_indexes).map(|(term, index)| {
        let counts =
            index.and_then(|index| report.terms[index].as_ref().map_err(ToString::to_string));
        let (error, counts) = (counts.clone().err(), counts.ok().map(|counts| describe(counts, 1)));
        TermRow { term: term.clone(), error, counts }
    });
    let (log_index, total) = (report.log_index, describe(&report.total, 0));
    Ok(respond_with_json(&TermReportResponse { log_index, terms: rows.collect(), total }))
}

/// Returns the query of `term`, or the error of its row.
fn parse_term(term: &str, stemming: Stemming) -> Result<Query, String> {
    let query = parse_stemmed_query(term, stemming).map_err(|error| error.to_string())?;
    query.check_repetitions().map_err(|error| format!("the term {error}"))?;
    Ok(query)
}

/// Lists the groups with documents and at least `min_hits`, if that is set.
fn describe_counts(
    report: &TermReport,
    counts: &GroupedCounts,
    min_hits: Option<u64>,
) -> ReportCounts {
    let convert =
        |documents: &sealdex_client::HitCounts, own: &sealdex_client::HitCounts| HitCounts {
            document_count: documents.hits,
            hits: own.hits,
            unique_hits: own.unique_hits,
            hits_with_families: own.hits_with_families,
        };
    let groups = report.documents.groups.iter().zip(&counts.groups).enumerate();
    let groups = groups.filter(|(_, (documents, own))| {
        documents.hits > 0 && min_hits.is_some_and(|min| own.hits >= min)
    });
    let groups = groups.map(|(index, (documents, own))| GroupCounts {
        value: report.group_values.get(index).cloned(),
        counts: convert(documents, own),
    });
    ReportCounts { all: convert(&report.documents.all, &counts.all), groups: groups.collect() }
}
