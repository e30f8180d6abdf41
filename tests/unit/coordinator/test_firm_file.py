import pytest

from fedrouter.coordinator.enrolment import get_credentials_file_name
from fedrouter.coordinator.firm_file import check_name_spellings, read_firm_file
from fedrouter.errors import InvalidInputError

EXPECTED = {"Müller, Roe & Co": 20000, "firm-2": 1234567}


def read_text(tmp_path, text, encoding="utf-8"):
    (tmp_path / "firms.csv").write_bytes(text.encode(encoding))
    return read_firm_file(tmp_path / "firms.csv")


@pytest.mark.parametrize(
    "text",
    [
        'name,sample_weight\n"Müller, Roe & Co",20000\nfirm-2,1234567',
        '\ufeffName,Sample Weight\r\n"Müller, Roe & Co","20,000"\r\n,\r\nfirm-2,"1,234,567"\r\n',
        "sep=;\nMembers 2027;;\n\nCity;Firm;Weight\nBonn;Müller, Roe & Co;20.000\n;firm-2;1.234.567,00\n",
        "SAMPLE-WEIGHT\tfirm_id\t\r2.0E+04\t Müller, Roe & Co \t\r1\u00a0234\u00a0567\tfirm-2\t\r",
        ',name,sample_weight\n0, "Mu\u0308ller, Roe & Co", 20000.0\n1, firm-2, 1234567.0\n',
        '"name";"weight";"address"\n"Müller, Roe & Co" ;20000;\nfirm-2;1234567;"Suite 4\nMain Street; 12"\n',
    ],
)
def test_spreadsheet_forms_give_the_same_firms(tmp_path, text):
    assert read_text(tmp_path, text) == EXPECTED


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("x,100\n", "no header row"),
        ("name,sample_weight\n", "no firm follows"),
        ("name,weight,weight\nx,1,2\n", "more than once"),
        ("name;sample_weight\nx;20.000\n", "line 2 has sample_weight='20.000', which is ambiguous"),
        ("name,sample_weight\nx,20,000\n", "line 2 has more cells"),
        ("name,sample_weight\nx,1\n\nx,2\n", "line 4 repeats name='x' of line 2"),
        ("name,sample_weight\nx,1\nTotal,1\n", "totals row"),
        ("name,sample_weight\nx,1\nSub-total:,1\n", "totals row"),
        ("name,firm,sample_weight\nAnn,x,1\n", "both"),
        ('name,sample_weight,notes\nx,1,"see email\ny,2,\n', "line 2 opens a quote"),
        ('name,sample_weight,notes\nx,1,"see email\ny,2\nz,3,"new"\n', "line 2 opens a quote"),
        ('name,sample_weight,notes\nx,1,"\ny,2,"\n', "holds another firm's row"),
        ("name,sample_weight\n,5\n", "line 2 needs a name"),
        *(
            (f"name,sample_weight\nx,{value}\n", "expected an integer")
            for value in ("", "0", "-5", "1.5", "9e99", "NaN")
        ),
    ],
)
def test_bad_file_is_refused_with_its_line(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=message):
        read_text(tmp_path, text)


def test_other_encoding_is_refused_with_the_fix(tmp_path):
    with pytest.raises(InvalidInputError, match="CSV UTF-8"):
        read_text(tmp_path, "name,sample_weight\nMüller,1\n", "cp1252")


def test_credentials_file_names_are_distinct_and_stay_in_their_directory():
    file_names = [get_credentials_file_name(name) for name in ("firm-7", "../a", "a/", "a", "法律", "..")]
    assert file_names[0] == "firm-7.json"
    assert len(set(file_names)) == 6
    assert not any("/" in file_name or file_name.startswith(".") for file_name in file_names)


@pytest.mark.parametrize("name", ["O'Neil\u00a0LLP", "O\u2019Neil LLP", "O'NEIL  LLP", "O'Neil LLP."])
def test_second_spelling_of_a_firm_is_refused_unless_it_is_enrolled(name):
    for names, enrolled_names in ([name], {"O'Neil LLP"}), (["O'Neil LLP", name], set()):
        with pytest.raises(InvalidInputError, match='differs from "O\'Neil LLP" only'):
            check_name_spellings(names, enrolled_names)
    check_name_spellings([name, "O'Neil LLP", "O'Neill LLP"], {name, "O'Neil LLP"})
