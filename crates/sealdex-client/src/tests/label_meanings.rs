//! A label means its whole string, and only walls and holds also match its variants.

use rand::prelude::*;
use sealdex_text::query::{parse_query, parse_required_keyword};
use sealdex_text::{ExtractedText, FileDate, FileFields, normalize_keyword};

use super::*;
use crate::record::Record;

/// Ways to type the label `{name}:{value}`, or a label that contains it.
const SPELLINGS: [&str; 24] = [
    "{name}:{value}",
    "{name}: {value}",
    "{name} :{value}",
    "{name}:{value},",
    "{name}:{value}\u{200e}",
    "{name}:{value}\u{61c}",
    "{name}:{value}\u{3164}",
    "{name}:{value};beta",
    "{name}:beta,{value}",
    "{name}:({value})",
    "'{name}:{value}'",
    "adverse {name}:{value}",
    "{name}:{value} year:2019",
    "year:2019, {name}: {value}",
    "title:Claim against former {name}: {value}",
    "{name}:{value}|{name}:beta",
    "{name}:«{value}»",
    "{name}:「{value}」",
    "{name}:beta、{value}",
    "{name}:beta\n{value}",
    "{name}:{value}\r\nbeta",
    "{name}:{value}.",
    "adverse {name}:beta,{value}",
    "{name}:beta|{value}",
];
/// The members of each group are variants of one another.
const VALUES: [&[&str]; 4] = [
    &["acme", "ACME", "acmé"],
    &["acme corp", "acme  corp", "acme\tcorp"],
    &["o'brien", "o’brien"],
    &["1042"],
];

fn create_text(id: &str, labels: &[&str], text: &str) -> Document {
    let keywords = labels.iter().map(|&label| label.to_owned()).collect();
    Document { id: id.into(), keywords, body: Body::Text(text.into()) }
}

fn create_message(labels: &[&str]) -> Document {
    let fields = FileFields {
        from: vec!["counsel@example.com".into()],
        to: vec!["Ann Lee <board@example.com>".into()],
        dates: vec![FileDate { unix_seconds: 1_551_780_000, utc_offset_seconds: 0 }],
    };
    let text = "The price of Project Falcon, for a third party".into();
    let body = Body::File {
        name: "osprey.eml".into(),
        media_type: "message/rfc822".into(),
        words: Vec::new(),
        content: bytes::Bytes::new().into(),
        source: None,
        extracted: Some(ExtractedText { text, fields, ..ExtractedText::default() }),
    };
    Document { body, ..create_text("message", labels, "") }
}

async fn find_allowed(client: &Client, restriction: Restriction) -> BTreeSet<String> {
    collect_matches(client, SearchRequest { restriction, ..create_search("set:all") }).await
}

async fn place_hold(client: &Client, query: &str) {
    let hold = Hold { name: "hold".into(), query: query.into(), ..Hold::default() };
    client.remove_hold("hold", &client.begin_attempt(None, None)).await.unwrap();
    client.add_hold(hold, &client.begin_attempt(None, None)).await.unwrap();
}

async fn assert_held(client: &Client, id: &str) {
    let result = client.delete_document(id).await;
    assert!(matches!(result, Err(Error::OnHold { .. })), "{id}: {result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn typed_labels_select_exactly_and_protect_their_variants() {
    let (_servers, client) = start_cluster(1).await;
    let rng = &mut StdRng::seed_from_u64(1);
    // Each label has the name and the index in `VALUES` of the label that it may stand for.
    let mut documents = Vec::new();
    let mut labels = Vec::new();
    for number in 0..96 {
        let name = *["client", "Client", "matter", "401k", "m&a"].choose(rng).unwrap();
        let group = rng.random_range(0..VALUES.len());
        let spelling = SPELLINGS[number % SPELLINGS.len()].replace("{name}", name);
        let label = spelling.replace("{value}", VALUES[group].choose(rng).unwrap());
        let id = format!("d{number}");
        let mut document = create_text(&id, &[&label, "set:all"], "A memo");
        if rng.random() {
            document.body = Body::Empty;
        }
        documents.push(document);
        labels.push((id, normalize_keyword(&label).into_owned(), (name.to_lowercase(), group)));
    }
    import_documents(&client, documents[..64].to_vec()).await;
    for document in &documents[64..] {
        client.put_document(document.clone()).await.unwrap();
    }
    for (_, label, _) in &labels {
        let others = labels.iter().filter(|(_, other, _)| other == label);
        let expected = BTreeSet::from_iter(others.map(|(id, ..)| id.clone()));
        let keywords = vec![label.clone()];
        let search = SearchRequest { keywords: keywords.clone(), ..SearchRequest::default() };
        assert_eq!(collect_matches(&client, search).await, expected, "search {label:?}");
        let required = parse_required_keyword(&format!("\"{label}\"")).unwrap();
        assert!(parse_required_keyword(label).ok().is_none_or(|unquoted| unquoted == required));
        let grant = Restriction::new(&[required], &[]).unwrap();
        assert_eq!(find_allowed(&client, grant).await, expected, "grant {label:?}");
        let wall = Restriction::new(&[], &keywords).unwrap();
        assert!(find_allowed(&client, wall).await.is_disjoint(&expected), "wall {label:?}");
    }
    for (name, group) in BTreeSet::from_iter(labels.iter().map(|(.., meaning)| meaning.clone())) {
        let keyword = format!("\"{name}\":\"{}\"", VALUES[group].choose(rng).unwrap());
        let wall = Restriction::new(&[], std::slice::from_ref(&keyword)).unwrap();
        let allowed = find_allowed(&client, wall).await;
        place_hold(&client, &keyword).await;
        for (id, label, meaning) in &labels {
            let is_covered = *meaning == (name.clone(), group);
            assert_eq!(allowed.contains(id), !is_covered, "wall {keyword:?} on {label:?}");
            if is_covered {
                assert_held(&client, id).await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_takes_only_the_label_that_it_names() {
    let (_servers, client) = start_cluster(1).await;
    let labels = SPELLINGS.map(|next| next.replace("{name}", "client").replace("{value}", "acme"));
    let labels = labels.iter().map(|label| normalize_keyword(label).into_owned());
    let others = ["year:2019", "matter no:1042", "invoice no:1042"].map(String::from);
    let mut labels = Vec::from_iter(labels.chain(others));
    let document = Document { id: "d".into(), keywords: labels.clone(), body: Body::Empty };
    client.put_document(document).await.unwrap();
    let rng = &mut StdRng::seed_from_u64(1);
    while !labels.is_empty() {
        let removed = labels.remove(rng.random_range(0..labels.len()));
        let change = LabelChange::new(&[], &[removed]).unwrap();
        let (attempt, rule) = (client.begin_attempt(None, None), Restriction::default());
        client.change_labels("d", change, Condition::default(), &attempt, &rule).await.unwrap();
        assert_eq!(client.get_document("d").await.unwrap().unwrap().keywords, labels);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_text_satisfies_a_grant() {
    let (_servers, client) = start_cluster(1).await;
    let create_documents = |prefix: &str| {
        vec![
            create_text(&format!("{prefix} label"), &["set:all", "public"], "A new office"),
            create_text(&format!("{prefix} both"), &["set:all", "public"], "For public release"),
            create_document(&format!("{prefix} empty"), "set:all public"),
            create_text(&format!("{prefix} word"), &["set:all"], "Not for public release"),
        ]
    };
    import_documents(&client, create_documents("run")).await;
    for document in create_documents("tail") {
        client.put_document(document).await.unwrap();
    }
    let required = Restriction::new(&["public".into()], &[]).unwrap();
    let mut granted = Restriction::default();
    granted.add_granted(KeywordSet::from_allowed(&split_words("public other")).unwrap());
    for restriction in [required, granted] {
        let allowed = find_allowed(&client, restriction.clone()).await;
        for document in ["run", "tail"].into_iter().flat_map(create_documents) {
            let expected = !document.id.ends_with("word");
            assert_eq!(allowed.contains(&document.id), expected, "{}", document.id);
            assert_eq!(restriction.allows_record(&Record::encode(&document).unwrap()), expected);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wall_hides_what_a_search_for_its_keyword_finds() {
    let (_servers, client) = start_cluster(1).await;
    let message = create_message(&["set:all", "client:acme"]);
    let other = create_text("other", &["set:all"], "The falcon is a project of no party");
    import_documents(&client, vec![message.clone(), other]).await;
    client.put_document(Document { id: "unsealed".into(), ..message.clone() }).await.unwrap();
    for keyword in [
        "from:counsel@example.com",
        "to:Ann Lee",
        "to:nobody, to:board",
        "name:osprey",
        "date:2019-03-01..2019-03-31",
        "date:2019",
        "Project Falcon",
        "\"project falcon\"",
        "third-party",
        "pric!",
        "price w/3 falcon",
        "client:acme.",
        "\"project eagle\" OR \"project falcon\"",
        "\"project eagle\", \"project falcon\"",
        "from:\"Ann Lee\" OR to:\"Ann Lee\"",
        "to:\"Bob Ray\", \"Ann Lee\"",
        "price w/3 (eagle OR falcon)",
        "to:Ann and falcon",
        "to: \"Ann Lee\"",
        "date:2018 to 2020",
    ] {
        let wall = Restriction::new(&[], &[keyword.into()]).unwrap();
        assert!(!wall.allows_record(&Record::encode(&message).unwrap()), "{keyword}");
        assert_eq!(find_allowed(&client, wall).await, ["other".into()].into(), "{keyword}");
    }
    for keyword in ["price AND falcon", "client:acme NOT draft", "falc*"] {
        assert!(Restriction::new(&[], &[keyword.into()]).is_err(), "{keyword}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_date_inside_a_label_serves_only_holds() {
    let (_servers, client) = start_cluster(1).await;
    let message = create_message(&["subject:New hearing date: 2003-05-06"]);
    let record = Record::encode(&message).unwrap();
    assert!(record.matches(&parse_query("date:2019-03 -date:2003").unwrap()));
    import_documents(&client, vec![message]).await;
    for query in ["date:2003", "date:2019", "falcon -date:2019"] {
        place_hold(&client, query).await;
        assert_held(&client, "message").await;
    }
    place_hold(&client, "date:2003 client:acme").await;
    client.delete_document("message").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_and_a_grant_match_a_label_with_double_quotes() {
    let (_servers, client) = start_cluster(1).await;
    let labels = [
        "set:all",
        "tag:\"keep forever\"",
        "ship:M/V “Aurora”",
        "\"public\"",
        "date:\"2003-05-06\"",
    ];
    let text = create_text("text", &labels, "A memo");
    let empty = Document { body: Body::Empty, ..create_text("empty", &labels, "") };
    let other = create_text("other", &["set:all"], "A memo");
    import_documents(&client, vec![text, other]).await;
    client.put_document(empty).await.unwrap();
    let search = async |query: &str| {
        let query = Some(parse_query(query).unwrap());
        Vec::from_iter(
            collect_matches(&client, SearchRequest { query, ..Default::default() }).await,
        )
    };
    for query in [labels[1], "ship:\"M/V Aurora\"", labels[3], "date:2003"] {
        assert_eq!(search(query).await, ["empty", "text"], "{query}");
        assert_eq!(search(&format!("set:all NOT {query}")).await, ["other"], "{query}");
    }
    assert!(search("publ*").await.is_empty());
    for keyword in [labels[1], labels[3]] {
        let grant = Restriction::new(&[parse_required_keyword(keyword).unwrap()], &[]).unwrap();
        assert_eq!(Vec::from_iter(find_allowed(&client, grant).await), ["empty", "text"]);
    }
    // In earlier releases, this exclusion did not match the quoted label.
    let holds = vec![("old", "set:all -public", "", "", false)];
    let value = sealdex_protocol::codec::encode(&(2u8, holds));
    assert!(client.begin_attempt(None, None).put_setting(b"", "holds", 0, &value).await.unwrap());
    assert_held(&client, "text").await;
}

#[test]
fn a_required_keyword_is_its_whole_string_or_is_refused() {
    for (keyword, expected) in [
        ("client no:1042", Some("client no:1042")),
        ("adverse client:acme", Some("adverse client:acme")),
        ("[public]", Some("[public]")),
        ("size:5\"", Some("size:5\"")),
        ("client:acme, inc.", Some("client:acme, inc.")),
        ("client:\"smith, john\"", Some("client:smith, john")),
        ("\"client: acme\"", Some("client: acme")),
        ("client: acme", None),
        ("client:johnson, johnson", None),
        ("client:acme year:2019", None),
        ("client:\"a\" year:\"b\"", None),
        ("year:2018..2021", None),
    ] {
        assert_eq!(parse_required_keyword(keyword).ok().as_deref(), expected, "{keyword}");
    }
}

#[test]
fn a_wall_on_a_fragment_of_a_thai_syllable_hides_new_text() {
    // Release 0.1.0 cut `น้ำ` inside its vowel, and indexed the parts as words.
    for fragment in ["น้", "น้\u{e4d}", "\u{e4d}", "ำเงิน", "ນ້"] {
        assert!(is_hidden(fragment, &create_text("a", &[], "น้ำเงิน ນ້ຳ")), "{fragment}");
        assert!(!is_hidden(fragment, &create_text("a", &[], "เงิน")), "{fragment}");
    }
}

#[test]
fn a_stored_wall_on_an_invalid_search_hides_what_it_was_meant_to() {
    let (message, other) = (create_message(&[]), create_text("other", &[], "An eagle or a date"));
    for keyword in [
        "date:>2004",
        "date: >= 2019-03",
        "date:<2020",
        "date:after 2004",
        "date:05/03/2019",
        "client:x or date:>2004",
        "falcon /s price",
        "\"project falcon\" price or cost",
    ] {
        assert!(is_hidden(keyword, &message), "{keyword}");
        assert!(!is_hidden(keyword, &other), "{keyword}");
    }
    for keyword in ["date:>2020", "date:<2004", "date:unknown", "date:1..5"] {
        assert!(!is_hidden(keyword, &message), "{keyword}");
    }
}

#[test]
fn a_wall_on_a_list_or_a_conjunction_hides_each_value_and_its_variants() {
    for (keyword, label) in [
        ("m&a:6|7", "m&a:7"),
        ("401k:2018|2019", "401k:2019"),
        ("\"matter no\":1040..1050|1060", "matter no:1060"),
        ("\"matter no\":1060|1040..1050", "matter no:1042"),
        ("\"matter no\":1060", "matter no:1042,1060"),
        ("client:acme、beta", "client:beta"),
        ("client:acme \"project falcon\"", "client: acme"),
    ] {
        assert!(is_hidden(keyword, &create_message(&[label])), "{keyword}");
        assert!(!is_hidden(keyword, &create_message(&["m&a:8", "client:x"])), "{keyword}");
    }
    assert!(!is_hidden("client:john", &create_message(&["client:\"smith, john\""])));
}

#[test]
fn a_wall_on_a_label_with_an_operator_word_hides_no_word_of_it() {
    let labels = ["matter:lease", "client:acme", "status:filed"];
    let other = create_text("other", &labels, "No matter: the city served a sale, then a lease");
    for label in [
        "matter:lease w/ the city",
        "matter no:lease w/ the city",
        "matter:lease /s city",
        "subject:sale or lease",
        "Subject: Sale OR Lease",
        "subject:re: sale and/or lease",
        "status:filed not served",
    ] {
        let quoted = format!("\"{label}\"");
        for keyword in [label, &quoted] {
            assert!(is_hidden(keyword, &create_message(&[label])), "{keyword}");
            assert!(!is_hidden(keyword, &other), "{keyword}");
        }
        assert!(sealdex_text::query::check_denied_keyword(label).is_err(), "{label}");
        assert_eq!(sealdex_text::query::check_denied_keyword(&quoted), Ok(()));
    }
    // The third release also read `or` as a separator of values.
    assert!(is_hidden("client:beta or acme", &other));
    for search in ["client:x OR status:filed", "client:x OR \"lease\"", "client:x|lease"] {
        assert!(is_hidden(search, &other), "{search}");
        assert_eq!(sealdex_text::query::check_denied_keyword(search), Ok(()));
    }
}

fn is_hidden(denied_keyword: &str, document: &Document) -> bool {
    let wall = Restriction::new(&[], &[denied_keyword.into()]).unwrap();
    !wall.allows_record(&Record::encode(document).unwrap())
}
