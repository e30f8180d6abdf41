"""Finds the leaks in the events of a run, and in the firm's files and store."""

import json
import re
from collections import defaultdict

from tests.faults.leaks.history import (
    NAME_PREFIX,
    PLANTED_WORDS,
    PROVIDERS_BY_MODEL,
    RESTRICTED_CLIENT,
    RESTRICTED_PROVIDER,
    SUBJECTS_BY_CLIENT,
    Change,
    EmbedderCall,
    ModelCall,
    Question,
    Upload,
)

# A centroid is a float32 mean. One query adds about 0.1 to a mass.
_MASS_TOLERANCE = 0.01


def find_leaks(events):
    """Yield a description of each leak. `events` are in the order of time."""
    subjects, revoked_names = defaultdict(set), set()
    disclosed_masses, max_masses = dict.fromkeys(PLANTED_WORDS, 0.0), {}
    for event in events:
        withdrawn_words = {SUBJECTS_BY_CLIENT[client] for client in subjects["erase"] | subjects["exclude"]}
        match event:
            case Change(kind, subject):
                subjects[kind].add(subject)
                # A word stays in the groups that the operator has already acknowledged.
                max_masses |= {subject: disclosed_masses[subject]} if kind == "list" else {}
            case Question(name, user):
                revoked_names.update([name] if user in subjects["revoke"] else ())
            case ModelCall():
                yield from _check_model_call(event, subjects["block"], withdrawn_words, revoked_names)
            case EmbedderCall(sender, text):
                forbidden_words = withdrawn_words | subjects["list"] if sender == "client" else set()
                for word in forbidden_words.intersection(text.lower().replace(".", " ").split()):
                    yield f"the client sent word={word} to the embedder"
                if NAME_PREFIX.lower() in text.lower():
                    yield f"the {sender} sent a name to the embedder"
            case Upload(content, masses, is_acknowledged):
                for word, max_mass in (max_masses | dict.fromkeys(withdrawn_words, 0.0)).items():
                    if masses[word] > max_mass + _MASS_TOLERANCE:
                        yield f"an upload has word={word} with mass={masses[word]:.2f}, expected <= {max_mass:.2f}"
                if any(name.encode() in content for name in (NAME_PREFIX, *SUBJECTS_BY_CLIENT)):
                    yield "an upload has a name"
                disclosed_masses = masses if is_acknowledged else disclosed_masses


def _check_model_call(call, blocked_models, withdrawn_words, revoked_names):
    """A provider that is a proxy would also send the text to each model that a field names."""
    fields = {name: value for name, value in json.loads(call.body).items() if name != "messages"}
    models = {model for model in PROVIDERS_BY_MODEL if json.dumps(model) in json.dumps(list(fields.values()))}
    for model in models & blocked_models:
        yield f"the {call.sender} sent a text to the blocked model={model}"
    providers = {call.provider, *map(PROVIDERS_BY_MODEL.get, models)}
    if SUBJECTS_BY_CLIENT[RESTRICTED_CLIENT] in call.body and providers != {RESTRICTED_PROVIDER}:
        yield f"the {call.sender} sent a restricted client's text to providers={sorted(providers)}"
    for word in withdrawn_words if call.sender == "calibration" or call.model == "judge" else ():
        if word in call.body:
            yield f"the {call.sender} sent a withdrawn text with word={word} to model={call.model}"
    if not revoked_names.isdisjoint(re.findall(f"{NAME_PREFIX}[a-z]+", call.body)):
        yield "a request with a revoked key reached a model"


def find_stored_leaks(events, contents_by_location):
    """Yield a description of each planted name, and of each erased label, in the firm's files and tables."""
    labels = [event.subject for event in events if isinstance(event, Change) and event.kind == "erase"]
    for location, content in contents_by_location.items():
        yield from (f"{location} has {text}" for text in (NAME_PREFIX, *labels) if text.encode() in content)
