"""The English word classes of QUESTION_RULE. A change alters vectors, so it needs a new name for the rule."""

# ruff: noqa: SIM905

# Words that open a request or a question.
REQUEST_WORDS = frozenset(
    """
    please kindly what which who whom whose why how can could would is are does did
    advise analyse analyze answer assess brainstorm build calculate categorize check choose classify compare complete
    compose compute consider construct convert correct count create critique debug decide define derive describe
    design determine develop discuss draft edit estimate evaluate explain extract fill find fix generate give help
    highlight identify imagine implement improve interpret let list make outline paraphrase pick plan predict
    prepare print produce proofread propose prove provide rank read recommend redline refactor rephrase review revise
    rewrite select shorten show simplify solve sort suggest summarise summarize suppose tell translate verify write
    """.split()
)

OPENING_WORDS = REQUEST_WORDS | {"i", "question", "problem", "task"}

# Words that are frequent in standing instructions, notices and legal drafting, and rare in a question. Each also
# stands for its form with "s". Subjects such as "agreement" or "client" are left out, because questions use them.
BOILERPLATE_WORDS = frozenset(
    """
    always never must shall unless whenever wherever avoid ensure prefer refrain remember adhere comply apply applies
    any every otherwise including appropriate applicable relevant required prohibited permitted strictly intended
    expressly solely follow keep maintain treat use
    style tone formal professional plain concise clear clearly clarity accurate accuracy polite courteous respectful
    neutral helpful friendly consistent consistently jargon spelling punctuation voice format formatting heading
    bullet numbered paragraph sentence abbreviation citation cite wording language english british reader audience
    assistant ai user response reply replies respond output message request content instruction guideline guidance
    convention standard policy policies notice disclaimer reminder communication correspondence document
    firm house staff colleague partner organisation organization internal external
    confidential confidentiality privileged privilege privacy sensitive disclose disclosure disclosed recipient
    sender authorised authorized unauthorised unauthorized approved compliance advice legal reviewed
    uncertain uncertainty invent fabricate speculate assumption source authority authorities
    hereby herein hereof hereto hereunder thereof whereas pursuant notwithstanding accordance foregoing
    """.split()
)

# Words that point back to an earlier turn.
REFERENCE_WORDS = frozenset(
    """
    it its that this these those them there above previous earlier last same again more further else another instead
    also too rest next said mentioned remaining yes yeah yep continue proceed resume elaborate ahead
    """.split()
)

# Function words, and words about the conversation itself. They name no topic.
CONVERSATION_WORDS = REFERENCE_WORDS | frozenset(
    """
    a an the and or but so if then than as of to in on at by for from with without about into up down out off over
    i me my we us our you your he she his her they their d ll m re s t ve am be been was were do don didn doesn isn
    have has had will should may might not no all any some each one two few bit little lot much many very really just
    through once between because while before after actually maybe perhaps quite exactly question problem wait
    only still now here when where like want need get got see know think mean sure try use say put take look looks
    ok okay alright fine good great nice perfect excellent right wrong true thanks thank sorry hmm oh well
    helpful helps useful interesting sounds makes sense clear understand understood love appreciate
    go going carry keep finish left stopped cut expand clarify repeat redo
    detail details detailed example examples step steps point points part first second third other way version
    shorter longer simpler better less brief briefly deeper reasoning explanation response double specific
    different approach
    """.split()
)
