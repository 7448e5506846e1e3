# Controls of the page did something else than they showed

A model tester found these. The tests are in `crates/sealdex-gateway/web/tests/test_review.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A double click marked 40 matches as seen | The second click hit the next listing's button | No control takes the second click of a double click that began on another | `test_double_click_marks_only_the_listed_matches_as_seen` |
| A facet of 2 gave 0 or 4 documents | Facets counted results, and filters narrow matches | [Facets count matches](../../../decisions/clients/page-selection.md) | `test_facets_count_the_matches_that_they_lead_to` |
| A bar gave more than it counted | `date:2002` also finds that label | The filter also tests the facet's field | `test_bar_selects_no_label_that_is_not_a_date` |
| The chip `hot` also matched text | Filters were sent as `keywords` | They are sent as `labels`. A search with such a filter cannot be saved, because no query spells it | `test_chip_selects_only_its_label` |
| A saved search lost "With families" | Its row had only a query | The row has the option, from cluster version 11 | `test_saved_search_keeps_its_families` |
| Download and Delete got 403 or 409 | A get does not check the other members of a container | `/documents/{id}/actions` runs the checks of the real requests | `test_archive_with_a_held_member_offers_no_delete` |
| A walled attachment stayed in the family list, and a delete did not say that attachments remain | The poll lacked the reader's links | It has them, and the confirmation counts the attachments | `test_walled_attachment_leaves_the_reader_with_the_actions_that_it_forbids` |
| A walled word stayed in "Did you mean" | An empty search was never repeated | It is, after an update | `test_walled_word_leaves_the_suggestion` |
| "saved, but members, or copies of documents, that stay deleted: 1" | A list was used as a clause | It follows the number of saved documents | `test_upload_reports_the_members_that_stay_deleted` |
