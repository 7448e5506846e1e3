//! From a custodian's mail to a report, labels and an export, as `docs/guides/review.md` shows it.

use crate::harness::Cluster;

fn build_message(body: &str, attachment: &str) -> String {
    format!(
        "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nContent-Type: multipart/mixed; boundary=b\n\n\
         --b\n\n{body}\n--b\nContent-Disposition: attachment; filename=a.txt\n\n{attachment}\n--b--\n\n"
    )
}

#[test]
fn mail_is_reported_labelled_and_exported_in_families() {
    let cluster = Cluster::start(1);
    cluster.write_file(
        "mail/ann/a.mbox",
        build_message("rebate", "prices") + &build_message("lunch", "menu"),
    );
    cluster.write_file("mail/=bob/a.mbox", build_message("see below", "rebate on prices"));
    cluster.run_command("add mail --path-labels {custodian} --expand-attachments").assert_success();
    cluster.write_file(
        "terms.txt",
        "\u{feff}reb?te\r\nprices NOT w/2 rebate\r\n\r\n+menu or lunch\r\n",
    );

    let output = cluster.run_command("report --terms terms.txt --group-by custodian --csv");
    output.assert_failure(&["1 of 3 terms failed"]);
    let mut lines = Vec::from_iter(output.stdout.lines());
    assert!(lines.remove(6).starts_with("'+menu or lunch,,,,,,"), "{}", output.stdout);
    assert_eq!(
        lines,
        [
            "\u{feff}term,custodian,documents,hits,unique_hits,hits_with_families,error",
            "reb?te,(All),6,2,2,4,",
            "reb?te,'=bob,2,1,1,2,",
            "reb?te,ann,4,1,1,2,",
            "prices NOT w/2 rebate,(All),6,1,1,2,",
            "prices NOT w/2 rebate,ann,4,1,1,2,",
            "(Any term),(All),6,3,3,4,",
            "(Any term),'=bob,2,1,1,2,",
            "(Any term),ann,4,2,2,2,",
        ]
    );
    cluster.write_file("terms.txt", "menu");
    let table = cluster
        .run_with_input("report --terms - --query custodian:ann", "terms.txt")
        .assert_success();
    assert_eq!(
        Vec::from_iter(table.lines().nth(1).unwrap().split_whitespace()),
        ["menu", "4", "1", "1", "2"]
    );

    assert_eq!(cluster.search_ids("prices NOT w/2 reb?te --include-family").len(), 2);
    cluster
        .run_command("label --query rebate --include-family --add tag:responsive")
        .assert_success();
    assert_eq!(cluster.search_ids("tag:responsive").len(), 4);
    cluster.run_command("export production --query menu --include-family").assert_success();
    assert_eq!(cluster.get_path("production/files").read_dir().unwrap().count(), 2);
    cluster
        .run_command(
            "export abc --query tag:responsive --format concordance --bates-prefix ABC --fields custodian",
        )
        .assert_success();
    let read_file = |name| std::fs::read_to_string(cluster.get_path(name)).unwrap();
    let load_file = read_file("abc/loadfile.dat");
    let cells = Vec::from_iter(load_file.lines().last().unwrap().split('\u{14}'));
    assert_eq!([cells[0], cells[4], cells[16]], ["þABC00000004þ", "þABC00000003þ", "þannþ"]);
    assert_eq!(read_file("abc/TEXT/ABC00000004.txt").trim(), "prices");
}
