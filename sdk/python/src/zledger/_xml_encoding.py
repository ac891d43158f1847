"""Decodes an XML document as the ledger does, so that a report can be compared with it."""

import codecs
import re

# The ledger follows the WHATWG Encoding Standard, in which these names mean other encodings.
WHATWG_CODECS = {
    "ascii": "cp1252",
    "big5": "big5hkscs",
    "euc_kr": "cp949",
    "gb2312": "gb18030",
    "gbk": "gb18030",
    "iso8859-1": "cp1252",
    "iso8859-9": "cp1254",
    "iso8859-11": "cp874",
    "shift_jis": "cp932",
    "tis-620": "cp874",
    "utf-16": "utf-8",
    "utf-16-be": "utf-8",
    "utf-16-le": "utf-8",
}
CODECS_BY_START = {
    rb"\xef\xbb\xbf": "utf-8",
    rb"\xff\xfe|[\x01-\x7f]\x00": "utf-16-le",
    rb"\xfe\xff|\x00[\x01-\x7f]": "utf-16-be",
}


def decode_document(message: bytes) -> str:
    """Return the text of `message` without its declaration, or raise `ValueError`."""
    try:
        codec = _find_codec(message)
        # The ledger refuses invalid Unicode itself.
        text = message.decode(codec, "replace" if codec.startswith("utf-") else "strict")
    except (LookupError, UnicodeError) as error:
        raise ValueError(f"cannot decode the message, so nothing was sent: {error}") from error
    return re.sub(r"^\ufeff?\s*(<\?xml\s[^>]*>)?", "", text)


def _find_codec(message: bytes) -> str:
    for start, codec in CODECS_BY_START.items():
        if re.match(start, message):
            return codec
    declared = re.match(rb"\s*<\?xml[^>]*encoding\s*=\s*.\s*([\w.:-]+)", message)
    name = codecs.lookup(declared[1].decode() if declared else "utf-8").name
    return WHATWG_CODECS.get(name, name)
